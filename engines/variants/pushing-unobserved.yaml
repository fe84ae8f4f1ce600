# Declares that a server assigns the steps, although its hosts claim them.
name: pushing-unobserved
guarantee: effectively-once
assignment: server
ownership: lease
files: [jvm.args, host.args, store.args, target/variants.jar, target/lib]
capabilities: [parallel-branches, step-retries, timers, signals, schedules]
timings: {takeoverTimeout: 1.5s, recoveryDeadline: 10s, ackTimeout: 1s, redeliveryHorizon: 2.5s}
host:
  command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@host.args", dev.effectcert.variants.VariantHost,
    send-then-record]
  executors: 16
services:
  - {name: store, command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@store.args"], claimLink: true}
