name: bullmq
version: 6.9.14
guarantee: effectively-once
files: [host.js, effectcert.js, package.json, node_modules]
capabilities: [step-retries, timers, schedules]
timings:
  # A lock lasts 30 s, and is renewed when it is 7.5 to 15 s old.
  takeoverTimeout: 15s
  # A worker times its renewals by its wall clock.
  clockSkewTolerance: 5s
  recoveryDeadline: 36s
  ackTimeout: 1s
  # The lock, and two checks for stalled jobs.
  redeliveryHorizon: 33s
host:
  command: [node, host.js]
  environment:
    DEFAULT_LOCKS: true
services:
  - {name: redis, builtIn: redis, claimLink: true}
