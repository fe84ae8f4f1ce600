# What the fixes of 0.4.0 cost together

`./effectcert run --engine reference --profile thorough --seed 1` ran three times on each commit, alternately, on an otherwise idle AMD EPYC virtual machine with 32 cores. All six runs passed.

| Commit | Harness time, in the order of the runs | Required experiments | Discarded attempts |
|---|---|---|---|
| 5459b7c (0.3.0) | 160.3, 98.3, 86.9 s | 1,135 each | 1,158, 476, 217 |
| 5dc5569 | 113.3, 91.4, 102.8 s | 1,213, 1,229, 1,229 | 533, 25, 448 |

The median rose by 5%, which is within the spread. The first run waited 281 processor seconds for its hypervisor. `certification` and single fixes were not timed.

One seed gave two numbers of required experiments: see [bug-heartbeat-in-a-wait.md](bug-heartbeat-in-a-wait.md).

## The discarded attempts (J26)

A `certification` of the reference engine on the same machine discarded 223 of 3,643 attempts. One stall of the agent, of 0.58 s, touched the 155 that were running, and each landed at its next attempt.
Another 60 were attempts at optional sequences that missed a later point, and the other 8 were not examined. So the number counts cells, and not stalls. The cause of that stall is not on record.
