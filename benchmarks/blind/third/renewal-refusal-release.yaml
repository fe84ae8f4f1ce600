name: renewal-refusal-release
guarantee: effectively-once
files: [third_set, effectcert]
timings:
  takeoverTimeout: 1500ms
  recoveryDeadline: 10s
  ackTimeout: 1s
  redeliveryHorizon: 5s
host:
  command: [/usr/bin/python3, -m, third_set, renewal_refusal_release, host]
services:
  - {name: store, builtIn: redis, claimLink: true}
