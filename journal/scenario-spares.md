# A pass needs every scenario

Scenarios have since [become experiments](one-mechanism.md), which replaced this design.

## Problem

A scenario could be skipped, or be hit by another scenario's fault, and the run still passed: only crashes, pauses and partitions had a
minimum. An engine without branches that never called the gate met every requirement, with 17 of 27 scenarios not staged.

## Options

| Option | Drawback |
|---|---|
| Block unless every scenario is staged | `quick` has one of each, so one lost dispatch blocks a correct engine |
| Repeat a scenario on its own workflow | Its step may be complete |
| The judge derives "staged" from the records | The agent needs the same answer during the run, so the logic would exist twice |
| Planned spares, and a result that the agent records (chosen) | 54 more workflows in `quick` and 318 in `certification`; starting the unused ones took 0.3 s in `quick` |

A spare is planned in the group of the first scenario with its name, so its agent needs no message from another. The cost is a spare that
runs although another agent has staged that scenario.

The reference engine's hosts poll for expired leases, and its store scans for them every 100 ms. A rival with a dispatch every 150 ms wins
about a third of the takeovers, by calculation, and a successor on another agent cannot be held. Scenarios that hold a successor
dispatch every 30 ms. The first design had `stagedRounds` spares of everything. For an engine that places successors uniformly, that
leaves a scenario unstaged in 12% of runs on 12 agents, and in 12.5% of `quick` runs on two. Only the five scenarios that depend on
placement now have more than two spares. On two agents, db-scheduler gave three takeovers in a row to the other agent. Six spares would still
block one such run in 64, by calculation, so several groups get at least 16. The [measured odds](ci-time.md#tests-that-failed-by-chance) are worse.

An engine that sends each delivery twice at once defeated the successor crash: its second request was acknowledged while the first was
held. Those breakpoints now hold retries too.

## Start-up recovery after readiness

One run of DBOS with a shared executor id had no repeat on the `rival-restart` step, although the load's repeats still failed it. The
first guess, a fault of another pair on the owner, was wrong. In six runs on a busy machine the restarted rival reached the step 0.53 to
0.78 s after its first health check, and the gate opened after 1 s. The gate now stays closed for the overrun time, or for
`recoveryDeadline` if recovery at start-up is the engine's only recovery.

## A second trial with invented defects

A model that had read only the docs wrote another engine, and invented 23 defects while avoiding those that the docs list. With `quick`
and two seeds, 17 passed at least once.

| Defects | Response |
|---|---|
| A successor resends without the payload. The evidence showed it, but only control steps' payloads were compared | Every attempt's payload is compared |
| A fence that accepts any live lease, found in 4 of 6 runs by the load | Scenario `stale-owner` |
| SIGTERM requeues sent steps | Scenario `stop/effect-stored` |
| Two `effectively-once` engines with more repeats than necessary, each with a cause | Permitted by the guarantee, and now documented |
| Four that need a receiver that loses or refuses attempts, or a long outage, and one that needs that in a branch | Not staged. The gateway stores every attempt that it reads |
| Five that need two faults on a step or an anchor between the gate and the send; a 100-step history; ids without a separator | Not staged |

On seeds 1 and 4, the first defect is now `blocked`, and the next two fail. `docs/faults.md` lists the last two rows as limits.
