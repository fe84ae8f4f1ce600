name: certification
hosts: 200
workflows: 50000
steps: 2000000
guarantees: [exactly-once, effectively-once, at-most-once]
load:
  offeredRate: 80000
  workflowsInFlightPerHost: 16
  workflowLengths: {5: 30, 20: 35, 50: 25, 150: 9, 400: 1}
  payloadBytes: {16: 500, 64: 400, 256: 95, 4096: 5}
  hotKeySkew: 1.0
races:
  widths: {2: 40, 3: 15, 4: 18, 8: 15, 16: 12}
  lockstep: 1100
  staggered: 120
  latecomer: 60
  withinHost: 60
  underLoad: 500
  minimumProven: 1000
  minimumProvenWidest: 100
faults:
  stagedRounds: 12
  loadCrashes: 20
  loadPauses: 20
  loadPartitions: 20
  minimumHits: 20
experiments:
  enabled: true
  pairsPerFault: 5
  samplePercent: 100
  batchSize: 64
windows:
  quietFloor: 300s
  drainDeadline: 300s
  redeliverySlack: 10s
  barrierTimeout: 10s
  serviceTimeout: 250ms
  canaryLapse: 5s
  progressTimeout: 60s
timingBounds:
  minimum: 200ms
  takeoverTimeout: 6h
  recoveryDeadline: 12h
  ackTimeout: 2m
  redeliveryHorizon: 12h
