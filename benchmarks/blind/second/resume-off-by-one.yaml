name: resume-off-by-one
guarantee: effectively-once
files: [second_set]
timings:
  takeoverTimeout: 1500ms
  recoveryDeadline: 10s
  ackTimeout: 1s
  redeliveryHorizon: 5s
host:
  command: [python3, -m, second_set, engines.resume_off_by_one, host]
services:
  - name: store
    command: [python3, -m, second_set, engines.resume_off_by_one, store]
    claimLink: true
