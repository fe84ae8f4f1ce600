extends: thorough
name: dropped-replies
workflows: 90
steps: 500
faults:
  loadCrashes: 1
  loadPauses: 1
  loadPartitions: 1
  scenarioFilter: "^crash/effect-stored$"
experiments:
  pairsPerFault: 0
  filter: "2-step workflow: at the reply[^;]* after 1 effect, drop the message"
