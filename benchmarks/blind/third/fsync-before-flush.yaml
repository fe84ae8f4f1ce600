name: fsync-before-flush
guarantee: exactly-once
files: [third_set, effectcert]
timings:
  recoveryDeadline: 10s
  ackTimeout: 1s
  redeliveryHorizon: 5s
host:
  command: [/usr/bin/python3, -m, third_set, fsync_before_flush, host]
services:
  - {name: store, builtIn: postgresql, arguments: [third_set/schema.sql], claimLink: true}
