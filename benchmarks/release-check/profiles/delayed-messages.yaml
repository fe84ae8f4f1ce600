extends: thorough
name: delayed-messages
workflows: 90
steps: 500
faults:
  loadCrashes: 1
  loadPauses: 1
  loadPartitions: 1
  scenarioFilter: "^crash/effect-stored$"
experiments:
  pairsPerFault: 0
  filter: "2-step workflow: at the re[^;]* after 0 effects, delay the message"
