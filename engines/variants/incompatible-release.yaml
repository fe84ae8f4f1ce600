# A release that is correct alone, but runs a step again that the reference engine has committed.
name: incompatible-release
guarantee: exactly-once
files: [jvm.args, host.args, store.args, target/variants.jar, target/lib]
capabilities: [parallel-branches]
timings: {takeoverTimeout: 1.5s, recoveryDeadline: 10s, ackTimeout: 1s, redeliveryHorizon: 2.5s}
host:
  command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@host.args", dev.effectcert.variants.VariantHost,
    incompatible-release]
  executors: 16
services:
  - {name: store, command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@store.args"], claimLink: true}
