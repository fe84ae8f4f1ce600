name: reference
version: 0.1.0
guarantee: exactly-once
# target/lib has the AOT cache, which halves the cost of a start on a lab, but gives each build another digest.
files: [jvm.args, host.args, store.args, target/reference.jar, target/lib]
capabilities: [parallel-branches, step-retries, timers, signals, schedules]
timings:
  takeoverTimeout: 1.5s
  recoveryDeadline: 10s
  ackTimeout: 1s
  redeliveryHorizon: 2.5s
host:
  command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@host.args", dev.effectcert.reference.host.ReferenceHost]
  executors: 16
services:
  - name: store
    command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@store.args"]
    claimLink: true
