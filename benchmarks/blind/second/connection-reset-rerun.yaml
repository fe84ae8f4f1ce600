name: connection-reset-rerun
guarantee: at-most-once
files: [second_set]
capabilities: [parallel-branches]
timings:
  recoveryDeadline: 10s
  ackTimeout: 1s
  redeliveryHorizon: 5s
host:
  command: [python3, -m, second_set, engines.connection_reset_rerun, host]
services:
  - name: store
    command: [python3, -m, second_set, engines.connection_reset_rerun, store]
    claimLink: true
