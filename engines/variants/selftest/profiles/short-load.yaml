# The races of quick, with an eighth of its load and the fewest scenarios that a pass needs.
extends: quick
name: short-load
workflows: 90
steps: 500
faults:
  loadCrashes: 1
  loadPauses: 1
  loadPartitions: 1
  scenarioFilter: "^(crash/effect-stored|pause/effect-stored|partition/effect-stored/services/both|parallel-branches)$"
