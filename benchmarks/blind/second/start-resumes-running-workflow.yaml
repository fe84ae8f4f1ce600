name: start-resumes-running-workflow
guarantee: effectively-once
files: [second_set]
timings:
  takeoverTimeout: 1500ms
  recoveryDeadline: 10s
  ackTimeout: 1s
  redeliveryHorizon: 5s
host:
  command: [python3, -m, second_set, engines.start_resumes_running_workflow, host]
services:
  - name: store
    command: [python3, -m, second_set, engines.start_resumes_running_workflow, store]
    claimLink: true
