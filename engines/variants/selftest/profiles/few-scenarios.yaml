# The races and the load of quick, with the fewest scenarios that a pass needs.
extends: quick
name: few-scenarios
faults:
  scenarioFilter: "^(crash/effect-stored|pause/effect-stored|partition/effect-stored/services/both|parallel-branches)$"
