# Twelve seconds after its restart, a host fires an old tick again under that tick's id. It is correct.
name: idempotent-catch-up
guarantee: exactly-once
files: [jvm.args, host.args, store.args, target/variants.jar, target/lib]
capabilities: [schedules]
timings: {takeoverTimeout: 1.5s, recoveryDeadline: 10s, ackTimeout: 1s, redeliveryHorizon: 15s}
host:
  command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@host.args", dev.effectcert.variants.VariantHost,
    idempotent-catch-up]
  executors: 16
services:
  - {name: store, command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@store.args"], claimLink: true}
