name: pg-boss
version: 12.35.0
guarantee: effectively-once
files: [host.js, effectcert.js, package.json, node_modules]
timings:
  # The jobs' expireInSeconds.
  takeoverTimeout: 6s
  stepTimeout: 6s
  recoveryDeadline: 16s
  ackTimeout: 1s
  # The expiry, the supervisor's interval and a poll.
  redeliveryHorizon: 10s
host:
  command: [node, host.js]
services:
  - {name: postgres, builtIn: postgresql, claimLink: true}
