# Keeps its claim through a timer, and omits claimsAhead.
name: claims-ahead-undeclared
guarantee: effectively-once
files: [jvm.args, host.args, store.args, target/variants.jar, target/lib]
capabilities: [timers]
timings: {takeoverTimeout: 1.5s, recoveryDeadline: 10s, ackTimeout: 1s, redeliveryHorizon: 2.5s}
host:
  command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@host.args", dev.effectcert.variants.VariantHost,
    claim-ahead, sleeping-runner]
  executors: 16
services:
  - {name: store, command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@store.args"], claimLink: true}
