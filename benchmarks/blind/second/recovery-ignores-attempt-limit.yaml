name: recovery-ignores-attempt-limit
guarantee: at-most-once
files: [second_set]
capabilities: [parallel-branches]
timings:
  recoveryDeadline: 10s
  ackTimeout: 1s
  redeliveryHorizon: 5s
host:
  command: [python3, -m, second_set, engines.recovery_ignores_attempt_limit, host]
services:
  - name: store
    command: [python3, -m, second_set, engines.recovery_ignores_attempt_limit, store]
    claimLink: true
