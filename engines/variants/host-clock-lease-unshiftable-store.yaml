# As host-clock-lease-undeclared, on a store that does not start with a preloaded library, like mongod.
name: host-clock-lease-unshiftable-store
guarantee: effectively-once
files: [jvm.args, host.args, store.args, target/variants.jar, target/lib]
capabilities: [parallel-branches]
timings: {takeoverTimeout: 1.5s, recoveryDeadline: 10s, ackTimeout: 1s, redeliveryHorizon: 2.5s}
host:
  command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@host.args", dev.effectcert.variants.VariantHost,
    send-then-record, host-clock-lease]
  executors: 16
services:
  - name: store
    command: [sh, -c, '! printenv LD_PRELOAD && exec "$@"', store, "${EFFECTCERT_JAVA}", "@jvm.args", "@store.args",
      host-clock-lease]
    claimLink: true
