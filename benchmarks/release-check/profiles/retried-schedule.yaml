extends: thorough
name: retried-schedule
workflows: 90
steps: 500
faults:
  loadCrashes: 1
  loadPauses: 1
  loadPartitions: 1
  scenarioFilter: "^crash/effect-stored$"
experiments:
  pairsPerFault: 0
  filter: "schedule.*partition the host.*reset the host"
