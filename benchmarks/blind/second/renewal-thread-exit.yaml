name: renewal-thread-exit
guarantee: effectively-once
files: [second_set]
capabilities: [parallel-branches]
timings:
  takeoverTimeout: 1500ms
  recoveryDeadline: 10s
  ackTimeout: 1s
  redeliveryHorizon: 5s
host:
  command: [python3, -m, second_set, engines.renewal_thread_exit, host]
services:
  - name: store
    command: [python3, -m, second_set, engines.renewal_thread_exit, store]
    claimLink: true
