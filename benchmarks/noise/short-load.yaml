# 200 hosts with a sixth of the certification's load, and little else.
workflows: 8000
steps: 320000
races: {lockstep: 40, staggered: 4, latecomer: 2, withinHost: 2, underLoad: 80, minimumProven: 20, minimumProvenWidest: 1}
faults: {stagedRounds: 1, loadCrashes: 3, loadPauses: 3, loadPartitions: 3, minimumHits: 1}
experiments: {enabled: false}
windows: {quietFloor: 1s}
