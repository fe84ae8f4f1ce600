# Declares claimsAhead, but claims a waiting step only once it is due.
name: claims-ahead-unobserved
guarantee: effectively-once
claimsAhead: true
files: [jvm.args, host.args, store.args, target/variants.jar, target/lib]
capabilities: [timers]
timings: {takeoverTimeout: 1.5s, recoveryDeadline: 10s, ackTimeout: 1s, redeliveryHorizon: 2.5s}
host:
  command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@host.args", dev.effectcert.variants.VariantHost,
    send-then-record]
  executors: 16
services:
  - {name: store, command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@store.args"], claimLink: true}
