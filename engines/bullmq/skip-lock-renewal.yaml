name: bullmq
version: 6.9.14
guarantee: effectively-once
files: [host.js, effectcert.js, package.json, node_modules]
capabilities: [step-retries, timers, schedules]
timings:
  # A lock lasts 3 s, and is renewed when it is 250 to 500 ms old.
  takeoverTimeout: 2s
  # A worker times its renewals by its wall clock.
  clockSkewTolerance: 1s
  recoveryDeadline: 12s
  ackTimeout: 1s
  # The lock, and two checks for stalled jobs.
  redeliveryHorizon: 7s
host:
  command: [node, host.js]
  environment:
    SKIP_LOCK_RENEWAL: true
services:
  - {name: redis, builtIn: redis, claimLink: true}
