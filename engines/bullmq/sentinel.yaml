# BullMQ on Redis with Sentinel. Redis replicates asynchronously, so a failover can undo a completion.
name: bullmq-sentinel
version: 6.9.14
guarantee: effectively-once
files: [host.js, effectcert.js, redis-member.sh, package.json, node_modules]
timings:
  takeoverTimeout: 2s
  # A worker times its renewals by its wall clock.
  clockSkewTolerance: 1s
  # Sentinel waits 8 s before it makes a returning primary a replica.
  recoveryDeadline: 20s
  ackTimeout: 1s
  redeliveryHorizon: 7s
host:
  command: [node, host.js]
services:
  - name: store
    replicas: 3
    ports: {client: 6379}
    command: [bash, redis-member.sh, store]
    readinessCommand: [bash, redis-member.sh, check-store]
    claimLink: true
  - name: sentinel
    replicas: 3
    ports: {client: 26379}
    command: [bash, redis-member.sh, sentinel]
