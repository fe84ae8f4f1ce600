name: shutdown-clears-marker
guarantee: at-most-once
files: [first_set]
timings:
  takeoverTimeout: 1500ms # below the 2 s lease less the 400 ms renewal interval
  recoveryDeadline: 10s
  ackTimeout: 1s
  redeliveryHorizon: 7s # above the longest ack timeout, a backoff, a lease and a poll interval together
host:
  command: [python3, -BS, -m, first_set, engines.shutdown_clears_marker, host]
services:
  - name: store
    command: [python3, -BS, -m, first_set, engines.shutdown_clears_marker, store]
    claimLink: true
