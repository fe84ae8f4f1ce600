# An experiment proves its premise

## The problem

An attempt landed once each action had left a record. Nothing checked the situation around it, and the interpreter and the judge each had their own idea of "settled" and of "longer than a lease".
Five engines passed because of that (the `bug-` entries for STAGE-1 to STAGE-5). [The manual](../docs/premises.md) has today's rules.

## Where the check is

| Option | Outcome |
|---|---|
| Only lengthen the holds | It fixes today's cases, but the two definitions would drift apart again, and in the direction of a pass |
| Compare times in `AttemptEvaluator` | That module cannot see the judge's facts, so it would be a second definition of "settled" |
| Add a synthetic repeat after the fault, and require that it fails | The completion settles every step, so the result depends on where between the fault and the completion the repeat goes |
| **Ask the judge's `Ownership` whether the step was settled at the point** | Chosen. The agent calls the same `AttemptRules`, so a miss costs a retry, and any drift blocks instead of passing |

The first version blocked every correct `effectively-once` engine under `thorough`. The judge loads a step's dependents only if the step has several records, and a step without a gate has one.
The replays had all used two gated steps. A whole run of another engine showed it within minutes.

## How long a lease is

| Option | Outcome |
|---|---|
| Measure a takeover once for each agent, and scale all holds by it | Nearly free for a tight manifest. But one sample bounds no periodic scan, and the judge of one cell would need the records of another. Not built |
| **Wait for a successor, or for `recoveryDeadline`** | Chosen. It is the only upper bound that a manifest declares, and the run tests it |

The wait is limited to what the premise needs:

- A fault ends at the old expiry time once a successor has come, or the workflow is complete.
- A live owner's wait counts from the start of the fault, since its last good renewal precedes that. So it overlaps the fault.
- Only the last fault of a sequence is followed by that wait. Faults of the receiver, and those after completion, keep their old length.
- An engine without takeover pays only for its settled steps, and one that forbids all repeats does not pay for those.

Longer waits broke two things that had relied on the old lengths. An earlier fault timed out during a later one's wait, so its timeout is now postponed by that wait.
And `claims-ahead-denied` passed: its successor starts the timer again, which now outlasted the pause of the owner. So a fault in a timer's workflow also waits for one whole timer.

## Cost

`reference:effectively-once` under `thorough` with 8 hosts, 600 steps and `samplePercent: 8`, seed 1, on 4 cores, one run each. Its expiry time is 3.25 s, and its `recoveryDeadline` 10 s.

| | 0.5.0 | Now |
|---|---|---|
| Experiments | 234 | 245 |
| Seconds of all cells in experiments | 1,291 | 1,857 |
| The same for the 198 experiments that ran alone in both | 1,059 | 1,393 |
| Harness time | 173 s | 240 s |

So the holds add a third to the time of an experiment. The harness time also includes the other new experiments of 0.6.0, and the two runs' builds shared the machine with other work.
A sample forms few batches, whose experiments would share these waits. A manifest with a tight `recoveryDeadline` pays least.
