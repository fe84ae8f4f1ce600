# A lock service elects the member that calls the hosts, so its pause moves the leadership.
name: pushing-lock-service
guarantee: effectively-once
assignment: server
files: [jvm.args, host.args, target/variants.jar, target/lib]
timings: {takeoverTimeout: 1.5s, recoveryDeadline: 10s, ackTimeout: 1s, redeliveryHorizon: 2.5s, sessionTimeout: 1.5s}
host:
  command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@host.args", dev.effectcert.variants.PushHost]
  executors: 16
services:
  - name: store
    command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@host.args", dev.effectcert.variants.PushStore]
  - name: locks
    command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@host.args", dev.effectcert.variants.LeaderLock]
  - name: server
    replicas: 2
    command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@host.args", dev.effectcert.variants.ElectedPushServer]
    claimLink: true
