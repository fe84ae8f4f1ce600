# A member that becomes the leader for the second time resumes the workflows that it had cached the first time.
name: pushing-stale-cache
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
  - name: server
    replicas: 2
    command: ["${EFFECTCERT_JAVA}", "@jvm.args", "@host.args", dev.effectcert.variants.ElectedPushServer, keeps-cache]
    claimLink: true
