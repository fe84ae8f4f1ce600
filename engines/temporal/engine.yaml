name: temporal
version: Java SDK 1.31.0
guarantee: effectively-once
files: [server.bash, target/adapter.jar, target/lib, target/runtime/jvm.args]
capabilities: [parallel-branches, step-retries, timers, signals, schedules, child-workflows]
timings:
  # The activities' start-to-close timeout.
  takeoverTimeout: 6s
  stepTimeout: 6s
  recoveryDeadline: 20s
  ackTimeout: 2s
  # The start-to-close timeout, the retry interval of 1 s, and the server's timer latency.
  redeliveryHorizon: 8s
host:
  command:
    - ${EFFECTCERT_JAVA}
    - "@target/runtime/jvm.args"
    - --sun-misc-unsafe-memory-access=allow
    - dev.effectcert.temporal.TemporalHost
  executors: 4
services:
  - name: temporal
    command: [bash, server.bash, start]
    readinessCommand: [bash, server.bash, check]
    claimLink: true
