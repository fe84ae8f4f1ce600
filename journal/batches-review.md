# Wrong passes that a review of batches found

Each was found by reading, and shown by a failing unit test. None is known to have changed the verdict of a run.

| Defect | Effect | Fix |
|---|---|---|
| A crash after completion waited for its siblings, for up to a heartbeat period | An engine that stores a completion after it has reported it had time to do so | Such a crash runs alone |
| A host could begin a step while its message was parked | A reset that alone precedes the execution hit it, and proved a loss | The experiment leaves the round |
| The drops of a round were one reset of several connections | The judge took that for a reset of all, which explains a later takeover | They count as one connection |
| The messages of siblings waited behind a delayed one | The hold then explained repeats of later steps, and the sibling rule kept it as the experiment's own | The rule judges as if no message had waited |
| The judge credited an outbox's effect to the planned host of a workflow | After a load had moved the workflow, the exit of a host that never had it explained a repeat | It uses the host of the submission |

## Cost

Counted in the evidence of one certification of the reference engine, in which 2,152 attempts landed in batches. 135 of them had a crash after completion. In at most 82, the host had
entered a gate between its message and the fault. The stricter sibling rule denies none. No run with the fixes was timed.

## Options

- **Drop an experiment after any progress of its workflow.** A rival with a pending long poll takes the next step as soon as the store has committed, so most experiments at a reply would run alone.
  A rival can do that before a fault that comes alone too, and the fault does not hit it. So only the host at the point counts.
- **Record a reset for each dropped message.** Each would be a loss of its own for every workflow.
- **Record whose messages waited behind a hold.** That is exact, but changes the proxy and a record. Without it, a correct engine only pays for a few more attempts alone.

## What remains

A fault of a round still comes up to the parking time after a held message or ack, and later after a gate. A write that the engine defers for less than that is stored by then.
Only the experiments that run alone can show such a defect.

## A sibling's refused attempts

A host that sends its effects strictly in order sends nothing else while it retries a refused one, and in a batch that one belongs to a sibling. The judge knew that delay for slow acks, but not for refusals.
Scripted histories show two effects; no run has shown either.

| The queued attempt | Got | Now |
|---|---|---|
| Is resent after more than the horizon | `blocked` as `horizon-exceeded`. The review had taken this for a `fail` | The silence starts again after the sibling's last refusal |
| Times out in the queue, and its step is abandoned | **`fail`** as `lost-effect` | `runner_blocked`. The sibling rule then runs the experiment alone, where a broken engine fails |

The first version counted the step's own refusals too. A review found that this excused a long backoff between two of them, so only other workflows count, and an experiment that runs alone is judged as before.

Running all refusals alone would have removed the case by construction. It was not built, since it would take three actions and all their pairs out of the batches.
