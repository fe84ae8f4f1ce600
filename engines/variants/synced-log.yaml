# The correct twin of unsynced-log: the store replies only once its log is on the disk.
name: synced-log
guarantee: exactly-once
files: [jvm.args, host.args, store.args, target/variants.jar, target/lib]
capabilities: [parallel-branches]
timings: {takeoverTimeout: 1.5s, recoveryDeadline: 10s, ackTimeout: 1s, redeliveryHorizon: 2.5s}
host:
  command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@host.args", dev.effectcert.variants.VariantHost]
  executors: 16
services:
  - {name: store, command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@store.args"], claimLink: true}
