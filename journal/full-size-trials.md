# The full-size trials on 0.4.0

The brief's three failures at scale had been shown only for older versions (J46). Each row is one run with seed 1, 200 hosts and 2,000,000 steps, on an AMD EPYC virtual machine.
All but the first kind ran without enumerated experiments, and the slow shard and the rerun with a quiet window of 10 s.

| Commit | Trial | Cores | Result |
|---|---|---|---|
| 83f07fce | `reference` under `certification` | 32, idle | `pass`, with 3,434 experiments, in 232 s of harness time. 0.3.0 took 167 s with 3,335, on another machine |
| | `scripts/run-with-slow-shards 1 1.5 0.5` | 32, shared with builds | `pass`: 2,000,000 effects in 2,000,324 attempts, but only 22,600 effects a second on average |
| | `effectively-once-rare-rerun` | 32, shared | `fail`, with one finding among 225 repeats |
| | `late-redelivery-4m` | 8 | `fail`. The first finding followed 258 s of silence |
| cdf7461a | `scripts/run-with-slow-shards 1 1.5 0.5` | 32, shared with builds | `pass`: 2,000,000 effects in 2,000,645 attempts, at about 39,000 effects a second on average |
