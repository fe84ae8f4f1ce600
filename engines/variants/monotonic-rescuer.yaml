# A host runs the last step of each workflow again after an hour on its monotonic clock.
name: monotonic-rescuer
guarantee: effectively-once
files: [jvm.args, host.args, store.args, target/variants.jar, target/lib]
capabilities: [parallel-branches]
timings: {takeoverTimeout: 1.5s, recoveryDeadline: 10s, ackTimeout: 1s, redeliveryHorizon: 2.5s}
host:
  command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@host.args", dev.effectcert.variants.VariantHost,
    monotonic-rescuer]
  executors: 16
services:
  - {name: store, command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@store.args"], claimLink: true}
