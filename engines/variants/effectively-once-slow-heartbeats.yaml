# Declares 1.5 s for a lease of 7 s that it renews every 2.5 s. It is correct.
name: effectively-once-slow-heartbeats
guarantee: effectively-once
files: [jvm.args, host.args, store.args, target/variants.jar, target/lib]
capabilities: [parallel-branches]
timings: {takeoverTimeout: 1.5s, recoveryDeadline: 10s, ackTimeout: 1s, redeliveryHorizon: 2.5s}
host:
  command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@host.args", dev.effectcert.variants.VariantHost,
    send-then-record, slow-heartbeats]
  executors: 16
services:
  - {name: store, command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@store.args", understated-lease], claimLink: true}
