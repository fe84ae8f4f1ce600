name: unconfirmed-checkpoints
guarantee: effectively-once
files: [third_set, effectcert]
timings:
  takeoverTimeout: 1500ms
  recoveryDeadline: 20s
  ackTimeout: 1s
  redeliveryHorizon: 5s
host:
  command: [/usr/bin/python3, -m, third_set, unconfirmed_checkpoints, host]
services:
  - name: store
    replicas: 3
    ports: {client: 24379}
    command: [/usr/bin/python3, -m, third_set.redis_member, store]
    claimLink: true
  - name: sentinel
    replicas: 3
    ports: {client: 24380}
    command: [/usr/bin/python3, -m, third_set.redis_member, sentinel]
    readinessCommand: [/usr/bin/python3, -m, third_set.redis_member, check-sentinel]
