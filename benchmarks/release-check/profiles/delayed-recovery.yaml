extends: thorough
name: delayed-recovery
workflows: 90
steps: 500
faults:
  loadCrashes: 1
  loadPauses: 1
  loadPartitions: 1
  scenarioFilter: "^crash/effect-stored$"
experiments:
  pairsPerFault: 1
  filter: "crash the host[^;]*; then at the re.*delay the message"
