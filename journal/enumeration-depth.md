# How deep the enumeration goes

## Problem

The [first blind set](blind-trial.md) had two misses, and in neither had an experiment triggered the defect. Each stood for a family: a recovery that is wrong only at some
positions, and a message that the tracer cannot tell from another. The question was which other families were missing.

Each engine ran once under `thorough`, with seed 1 unless stated, alone on a 4-core AMD EPYC machine.

## Telling messages apart

| Option | Result |
|---|---|
| Hash each body into its shape | Not built. One random word would make a required point unreachable, and every stored experiment names a shape |
| Make the nth message of a shape a point | Not built. Every heartbeat would be a point, and their number varies |
| Add a JSON body's SQL statements to its shape (chosen) | The rescuer's read and write became points, and 7 pairs at them failed |
| Number the workflow's requests of one shape that differ in their words (chosen, not required) | It covers stores without SQL. Only unit tests show its gain |

More shapes brought a hazard. A scan every 2 s fell into all three traces, and so became a required point. With a period of 5 s it would still do so in some runs, and
then miss six attempts and block a correct engine. That was calculated, not observed. Such background points are no longer required.

## Other families

Ten more defects were written on the first set's base classes, each aimed at a suspected gap. They are neither blind nor in the repository.

| Defect | Before | After | The change aimed at it |
|---|---|---|---|
| `lexicographic-recovery` | `pass` | `fail` | Crashes at five positions, behind settled steps |
| `stale-rescuer-snapshot` | `blocked` | `fail` | SQL in shapes |
| A rescue enqueues the job twice if its reply is lost | `pass` | `fail` | The same; drops come before sampled faults in a recovery |
| A payload over 8,000 bytes bypasses the outbox | `pass` | `fail` | Payloads of 16 KiB |
| The third claim of a step restarts the workflow | `pass` | `fail` | Three crashes in one step |
| Exhausted retries restart the workflow | `pass` | `fail` | Refusals for up to a minute |
| A start resets a workflow that was given up | `pass` | `fail` | The same, and then a submission |
| A displaced owner releases the lease after a 503 | `fail` | Not run | |
| A stop releases every host's leases | `fail` | Not run | |
| A 503 releases the host's other steps | `fail` | Not run | |
| A status request requeues a slow step | `fail` | `fail` | |
| A failed checkpoint is skipped | `pass` | `pass` | An error, a slow step and a takeover |

Wrong guesses:

- Four of the ten suspected gaps were none.
- The skipped checkpoint was triggered, and the step ran twice. But the reset had lost that execution, so the guarantee permits the repeat, and the label was wrong.
- "Until the retries run out" ended at `recoveryDeadline`, 10 s. These engines retry for 11.5 s, so no experiment had ever reached their code for giving up.

Three additions have unit tests but no measured gain: faults for all of `recoveryDeadline`, faults at the messages of branches, and dropping a host's next requests.

A step that runs for longer than `recoveryDeadline` would find an undeclared timeout of 30 s. It was left out, because the contract promises hosts that no gate is held so long.

## Cost

| Engine | Experiments before | After |
|---|---|---|
| `correct-early-successor` | 698 | 1,557 |
| `correct-stable-delivery-id`, with branches | 886 | 1,588 |

Most of the increase is the single faults at points that these engines should always have had. About 90 experiments are fixed sequences, with a tenth of the cells' time.

## Violations for each minute of cell time

`--fail-fast` ends most runs before any pair starts, so only two engines ran in full, with seed 2. Each entry gives the experiments that proved a violation, the attempts,
and violations a minute.

| Engine | Single faults | Trace-guided pairs | Fixed sequences | Random pairs |
|---|---|---|---|---|
| `stale-rescuer-snapshot`, which needs two faults | 0 of 1,008, 0 | 7 of 178, 0.41 | 0 of 91, 0 | 0 of 323, 0 |
| `unfenced-unlock`, which needs one | 73 of 688, 1.2 | 25 of 178, 1.3 | 18 of 89, 1.6 | 39 of 281, 1.5 |

Random pairs took over a fifth of the time, and found only the defect that single faults find.

## Other correct engines

The new experiments alone, selected by a filter, ran on 20 other configurations that pass. They still passed on 19, among them DBOS, Temporal and db-scheduler.

Quartz was `blocked`, as in 2 of 8 replays. After its database had been down for 30 s, the step that followed the outage ran twice, 3 s apart. The replays' logs show that
the first node to check in recovered the other two, which were alive. Whether Quartz or the adapter then repeats the next step was not established. The duplicate is real, so
the experiment stays.
