# Twelve seconds after its restart, a host runs an old tick again, unless the schedule has been deleted.
name: late-catch-up
guarantee: exactly-once
files: [jvm.args, host.args, store.args, target/variants.jar, target/lib]
capabilities: [schedules]
timings: {takeoverTimeout: 1.5s, recoveryDeadline: 10s, ackTimeout: 1s, redeliveryHorizon: 15s}
host:
  command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@host.args", dev.effectcert.variants.VariantHost,
    late-catch-up]
  executors: 16
services:
  - {name: store, command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@store.args"], claimLink: true}
