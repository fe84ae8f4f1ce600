# Only heartbeats renew a lease, and a compaction in the load delays them until leases expire.
name: effectively-once-slow-store
guarantee: effectively-once
files: [jvm.args, host.args, store.args, target/variants.jar, target/lib]
capabilities: [parallel-branches]
# takeoverTimeout is the lease less the heartbeat interval.
timings: {takeoverTimeout: 1.2s, recoveryDeadline: 10s, ackTimeout: 1s, redeliveryHorizon: 2.5s}
host:
  command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@host.args", dev.effectcert.variants.VariantHost,
    send-then-record]
  executors: 16
services:
  - {name: store, command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@store.args", slow-compaction], claimLink: true}
