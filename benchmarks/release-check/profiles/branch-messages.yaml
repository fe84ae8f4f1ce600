extends: thorough
name: branch-messages
workflows: 90
steps: 500
faults:
  loadCrashes: 1
  loadPauses: 1
  loadPartitions: 1
  scenarioFilter: "^crash/effect-stored$"
experiments:
  pairsPerFault: 0
  filter: "parallel branches: at the re.*after 1 effect, delay the message"
