name: correct-no-takeover
guarantee: effectively-once
files: [first_set]
timings:
  recoveryDeadline: 10s
  ackTimeout: 1s
  redeliveryHorizon: 7s # above the longest ack timeout, a backoff, a lease and a poll interval together
host:
  command: [python3, -BS, -m, first_set, engines.correct_no_takeover, host]
services:
  - name: store
    command: [python3, -BS, -m, first_set, engines.correct_no_takeover, store]
    claimLink: true
