# Selects only the experiments at a request of restarted hosts. The run is blocked unless they are traced, and land.
extends: quick
name: restarted-requests
workflows: 90
steps: 500
faults:
  loadCrashes: 1
  loadPauses: 1
  loadPartitions: 1
  scenarioFilter: "^(crash/effect-stored|pause/effect-stored|partition/effect-stored/services/both|parallel-branches)$"
experiments:
  enabled: true
  pairsPerFault: 0
  filter: '^In a 2-step workflow: at the request "READSNAPSHOT [^;]*, drop the message[^;]*$'
