# A successor ignores a delivery whose timestamp is ahead of its own wall clock, and runs the step again.
name: read-as-of-local-time
guarantee: exactly-once
files: [jvm.args, host.args, store.args, target/variants.jar, target/lib]
capabilities: [parallel-branches]
timings: {takeoverTimeout: 1.5s, recoveryDeadline: 10s, ackTimeout: 1s, redeliveryHorizon: 2.5s}
host:
  command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@host.args", dev.effectcert.variants.VariantHost,
    read-as-of-local-time]
  executors: 16
services:
  - {name: store, command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@store.args"], claimLink: true}
