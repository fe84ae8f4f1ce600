name: pull-request
hosts: 8
workflows: 350
steps: 4000
guarantees: [exactly-once, effectively-once, at-most-once]
load:
  offeredRate: 1500
  workflowsInFlightPerHost: 8
  workflowLengths: {5: 30, 20: 35, 50: 25, 150: 9, 400: 1}
  payloadBytes: {16: 500, 64: 400, 256: 95, 4096: 5}
  hotKeySkew: 1.0
races:
  widths: {2: 2, 4: 1, 8: 1}
  lockstep: 28
  staggered: 12
  latecomer: 2
  withinHost: 2
  underLoad: 10
  minimumProven: 20
  minimumProvenWidest: 4
faults:
  stagedRounds: 1
  loadCrashes: 2
  loadPauses: 4
  loadPartitions: 4
  minimumHits: 1
experiments:
  enabled: true
  pairsPerFault: 1
  samplePercent: 100
  batchSize: 64
  budget: 5m
windows:
  quietFloor: 5s
  drainDeadline: 15s
  redeliverySlack: 2s
  barrierTimeout: 5s
  serviceTimeout: 250ms
  canaryLapse: 2s
  progressTimeout: 15s
timingBounds:
  minimum: 200ms
  takeoverTimeout: 6h
  recoveryDeadline: 12h
  ackTimeout: 2m
  redeliveryHorizon: 12h
