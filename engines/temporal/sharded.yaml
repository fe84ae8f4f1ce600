name: temporal
version: Java SDK 1.31.0, one server for 25 hosts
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
  environment: &servers
    HOSTS_PER_SERVER: 25
  executors: 4
services:
  - name: temporal
    ports: {server0: 7300, server1: 7301, server2: 7302, server3: 7303, server4: 7304, server5: 7305, server6: 7306, server7: 7307}
    environment: *servers
    command: [bash, server.bash, start]
    readinessCommand: [bash, server.bash, check]
    claimLink: true
