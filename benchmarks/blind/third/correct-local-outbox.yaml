name: correct-local-outbox
guarantee: exactly-once
files: [third_set, effectcert]
timings:
  recoveryDeadline: 10s
  ackTimeout: 1s
  redeliveryHorizon: 5s
host:
  command: [/usr/bin/python3, -m, third_set, correct_local_outbox, host]
services:
  - {name: store, builtIn: postgresql, arguments: [third_set/schema.sql], claimLink: true}
