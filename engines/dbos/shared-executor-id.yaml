name: dbos
version: 1.1.0-m6
guarantee: effectively-once
files: [target/adapter.jar, target/lib, target/runtime]
capabilities: [step-retries, timers, signals, schedules, child-workflows]
timings:
  # No takeoverTimeout: DBOS has no lease. An executor resumes the workflows of its executor id when it starts.
  recoveryDeadline: 20s
  ackTimeout: 2s
  redeliveryHorizon: 5s
host:
  command:
    - ${EFFECTCERT_JAVA}
    - "@target/runtime/jvm.args"
    # Each of DBOS's virtual threads gets a platform thread, which saves a fifth of a host's processor time.
    - -XX:+UnlockExperimentalVMOptions
    - -XX:-VMContinuations
    - dev.effectcert.dbos.DbosHost
    - local # The executor id. DBOS's default is "local".
  executors: 4
services:
  - name: postgres
    builtIn: postgresql
    claimLink: true
