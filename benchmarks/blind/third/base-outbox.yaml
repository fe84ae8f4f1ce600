name: base-outbox
guarantee: exactly-once
files: [third_set, effectcert]
timings:
  takeoverTimeout: 1500ms
  recoveryDeadline: 10s
  ackTimeout: 1s
  redeliveryHorizon: 5s
host:
  command: [/usr/bin/python3, -m, third_set, base_outbox, host]
services:
  - {name: store, builtIn: postgresql, arguments: [third_set/schema.sql], claimLink: true}
