# The first reply after an ack can be that of a heartbeat, so one replay may miss the commit.
extends: quick
name: after-ack
workflows: 90
steps: 500
faults:
  loadCrashes: 1
  loadPauses: 1
  loadPartitions: 1
  scenarioFilter: /after-ack$
