# A starved run may be charged to the engine (D26)

**Found by** a reading of the audit's limits. **Not reproduced, and not ruled out.**

The reference engine ran `quick` with seed 1 on one core, beside busy loops in sessions of their own.

| Loops | Result |
|---|---|
| 1 | `runner_blocked` as `experiment-disturbed`, after 79 stalls of the lab. No requirement blamed the engine |
| 6 | No experiment had landed after 345 s, and I stopped it |

A path remains in the code. A host's stall is the engine's noise, and only a stall of the lab that reaches `barrierTimeout` turns other blocks into `runner_blocked`. A machine that starves the hosts
but not the agent can therefore give `blocked`. Telling that from a hung host needs the hosts' time in the run queue as evidence, which was not tried.
