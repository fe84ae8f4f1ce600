name: replica-start-check
guarantee: effectively-once
files: [third_set, effectcert]
timings:
  takeoverTimeout: 1500ms
  recoveryDeadline: 10s
  ackTimeout: 1s
  redeliveryHorizon: 5s
host:
  command: [/usr/bin/python3, -m, third_set, replica_start_check, host]
services:
  - name: store
    replicas: 2
    ports: {client: 24379}
    command: [/usr/bin/python3, -m, third_set.redis_member, store]
    claimLink: true
