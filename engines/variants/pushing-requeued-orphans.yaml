# Pushes a step again once the member that had pushed it is down, although its host renews the lease.
name: pushing-requeued-orphans
guarantee: effectively-once
assignment: server
ownership: lease
files: [jvm.args, host.args, target/variants.jar, target/lib]
timings: {takeoverTimeout: 1.5s, recoveryDeadline: 10s, ackTimeout: 1s, redeliveryHorizon: 2.5s}
host:
  # Without a pool, no request can fail unseen on a connection to a member that has crashed.
  command: ["${EFFECTCERT_JAVA}", "@jvm.args", -Dhttp.keepAlive=false, "@host.args", dev.effectcert.variants.PushHost]
  executors: 16
services:
  - name: store
    command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@host.args", dev.effectcert.variants.PushStore]
  - name: server
    replicas: 2
    command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@host.args", dev.effectcert.variants.LeasePushServer, requeues-orphans]
    claimLink: true
