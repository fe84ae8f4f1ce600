# As short-load, with the scenarios that test claimsAhead.
extends: quick
name: claims-ahead
workflows: 90
steps: 500
faults:
  loadCrashes: 1
  loadPauses: 1
  loadPartitions: 1
  scenarioFilter: "^(crash/effect-stored|pause/effect-stored|partition/effect-stored/services/both|claims-ahead/.*)$"
