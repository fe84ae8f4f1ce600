name: ignored-checkpoint-conflict
guarantee: effectively-once
files: [second_set]
timings:
  takeoverTimeout: 1500ms
  recoveryDeadline: 10s
  ackTimeout: 1s
  redeliveryHorizon: 5s
host:
  command: [python3, -m, second_set, engines.ignored_checkpoint_conflict, host]
services:
  - name: store
    command: [python3, -m, second_set, engines.ignored_checkpoint_conflict, store]
    claimLink: true
