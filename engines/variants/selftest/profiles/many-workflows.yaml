# As short-load, with as many workflows as quick.
extends: quick
name: many-workflows
steps: 1500
faults:
  loadCrashes: 1
  loadPauses: 1
  loadPartitions: 1
  scenarioFilter: "^(crash/effect-stored|pause/effect-stored|partition/effect-stored/services/both|parallel-branches)$"
