extends: thorough
experiments: {filter: "settled step.*store error"}
faults: {stagedRounds: 1, minimumHits: 1}
