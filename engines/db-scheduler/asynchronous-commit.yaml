# PostgreSQL with synchronous_commit=off.
name: db-scheduler-asynchronous-commit
version: 16.7.1
guarantee: effectively-once
files: [schema.sql, asynchronous-commit.sql, target/adapter.jar, target/lib, target/runtime]
capabilities: [step-retries, timers, schedules]
timings:
  # An execution is dead after 5 missed heartbeats, which are 1 s apart. The last one can be 1 s old.
  takeoverTimeout: 4s
  # A host compares the heartbeats of the others with its own clock.
  clockSkewTolerance: 2s
  recoveryDeadline: 20s
  ackTimeout: 2s
  redeliveryHorizon: 10s
host:
  command: ["${EFFECTCERT_JAVA}", "@target/runtime/jvm.args", dev.effectcert.dbscheduler.DbSchedulerHost]
  environment:
    MISSED_HEARTBEATS_LIMIT: 5
    POLLING_STRATEGY: LOCK_AND_FETCH
  executors: 4
services:
  - name: postgres
    builtIn: postgresql
    arguments: [target/runtime/steps.sql, schema.sql, asynchronous-commit.sql]
    claimLink: true
