name: db-scheduler
version: 16.7.1
guarantee: effectively-once
files: [schema.sql, target/adapter.jar, target/lib, target/runtime]
capabilities: [step-retries, timers, schedules]
timings:
  # An execution is dead after 6 missed heartbeats, which are 50 s apart. The last one can be 50 s old.
  takeoverTimeout: 250s
  # A host compares the heartbeats of the others with its own clock.
  clockSkewTolerance: 2m
  # The lease of 5 minutes, and the 100 s between two scans for dead executions.
  recoveryDeadline: 410s
  ackTimeout: 2s
  redeliveryHorizon: 405s
host:
  command: ["${EFFECTCERT_JAVA}", "@target/runtime/jvm.args", dev.effectcert.dbscheduler.DbSchedulerHost]
  environment:
    HEARTBEAT_INTERVAL_SECONDS: 50
    POLLING_STRATEGY: LOCK_AND_FETCH
  executors: 4
services:
  - name: postgres
    builtIn: postgresql
    arguments: [target/runtime/steps.sql, schema.sql]
    claimLink: true
