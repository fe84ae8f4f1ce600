name: correct-upgrade-dual-lock
version: 2
guarantee: effectively-once
ownership: connection
files: [third_set, effectcert]
timings:
  recoveryDeadline: 10s
  ackTimeout: 1s
  redeliveryHorizon: 5s
host:
  command: [/usr/bin/python3, -m, third_set, correct_upgrade_dual_lock, host]
services:
  - {name: store, builtIn: postgresql, arguments: [third_set/schema.sql], claimLink: true, maxConnections: 1500}
