name: correct-at-most-once
guarantee: at-most-once
files: [second_set]
capabilities: [parallel-branches]
timings:
  recoveryDeadline: 10s
  ackTimeout: 1s
  redeliveryHorizon: 5s
host:
  command: [python3, -m, second_set, engines.correct_at_most_once, host]
services:
  - name: store
    command: [python3, -m, second_set, engines.correct_at_most_once, store]
    claimLink: true
