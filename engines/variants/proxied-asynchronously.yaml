# As replicated-asynchronously, but the hosts reach the store only through a proxy service.
name: proxied-asynchronously
guarantee: effectively-once
files: [jvm.args, host.args, replicated-store.args, target/variants.jar, target/lib]
timings: {takeoverTimeout: 1.5s, recoveryDeadline: 10s, ackTimeout: 1s, redeliveryHorizon: 2.5s}
host:
  command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@host.args", dev.effectcert.variants.VariantHost,
    send-then-record]
  executors: 16
services:
  - name: store
    replicas: 2
    ports: {client: 7000, peer: 7001}
    command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@replicated-store.args", asynchronous]
  - name: proxy
    command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@host.args", dev.effectcert.variants.replicated.StoreProxy]
    claimLink: true
