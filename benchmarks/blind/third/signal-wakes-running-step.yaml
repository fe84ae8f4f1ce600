name: signal-wakes-running-step
guarantee: effectively-once
files: [third_set, effectcert]
capabilities: [signals]
timings:
  takeoverTimeout: 1500ms
  recoveryDeadline: 10s
  ackTimeout: 1s
  redeliveryHorizon: 5s
host:
  command: [/usr/bin/python3, -m, third_set, signal_wakes_running_step, host]
services:
  - {name: store, builtIn: postgresql, arguments: [third_set/schema.sql], claimLink: true}
