name: two-retry-layers
guarantee: effectively-once
files: [second_set]
capabilities: [parallel-branches]
timings:
  takeoverTimeout: 1500ms
  recoveryDeadline: 10s
  ackTimeout: 1s
  redeliveryHorizon: 5s
host:
  command: [python3, -m, second_set, engines.two_retry_layers, host]
services:
  - name: store
    command: [python3, -m, second_set, engines.two_retry_layers, store]
    claimLink: true
