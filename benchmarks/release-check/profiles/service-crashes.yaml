# A store that commits on a timer can do so just before any one crash. So the load's crash of the services runs too, with many writes in flight.
extends: thorough
name: service-crashes
workflows: 90
steps: 500
faults:
  loadCrashes: 1
  loadPauses: 1
  loadPartitions: 1
  scenarioFilter: "^crash/effect-stored$"
experiments:
  pairsPerFault: 0
  filter: "after completion, crash the services; then after completion, submit"
