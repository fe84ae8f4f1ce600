name: quartz
version: 2.5.2
guarantee: effectively-once
files: [settings.sql, target/adapter.jar, target/lib, target/runtime]
capabilities: [step-retries, timers, schedules]
timings:
  # Quartz recovers a node's jobs 7.5 s after the node's check-in was due.
  takeoverTimeout: 7.5s
  # A host compares the check-ins of the others with its own clock.
  clockSkewTolerance: 1s
  recoveryDeadline: 30s
  ackTimeout: 2s
  redeliveryHorizon: 10s
host:
  command: ["${EFFECTCERT_JAVA}", "@target/runtime/jvm.args", dev.effectcert.quartz.QuartzHost]
  environment:
    ACQUIRE_TRIGGERS_WITHIN_LOCK: "false"
  # A Quartz node has one thread that acquires triggers.
  executors: 1
services:
  - name: postgres
    builtIn: postgresql
    arguments:
      - target/runtime/org/quartz/impl/jdbcjobstore/tables_postgres.sql
      - target/runtime/steps.sql
      - settings.sql
    claimLink: true
