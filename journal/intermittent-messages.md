# A message that the traces had by chance

## Problem

A message in all three traces is required. One that half of all workflows send is in all three one time in eight, and one of its many experiments then missed it six times, which blocked a correct engine.

## Options

| Option | Result |
|---|---|
| More traces | Rejected. It costs every run, and drops the faults at the message |
| Waive any message that does not come | Rejected. A defect in the matching of points would silently remove coverage |
| Take the missed attempts for further traces | Built, and taken out again |
| Trace again on another cell, and waive the message if a run lacks it | Not built. A state that earlier faults left in both cells looks like chance, and a pass would no longer cover every required experiment |
| Return the job to the queue after its misses | Not built. The same cell usually takes it again, and the coordinator counts a job that never ends as the lab's failure |
| **Run workflows until the message comes** | Chosen |

**The waiver.** An attempt that completes its workflow without reaching its first point had no fault, so it refutes that every workflow sends the message. The judge made such an experiment optional after six of those,
if another experiment had reached the same point. A second reading found that this can pass on missing coverage:

- All six attempts run on one cell, so a lasting state of that cell would waive every experiment that it takes at the message.
- The other experiment need not have landed, nor have had the same workflow and precondition.

**The choice.** More attempts were first rejected as a threshold that costs every run. They cost nothing unless a message is missed, and a miss is one fault-free workflow.
The judge is unchanged, so this cannot pass a broken engine, and a defect at such a message is still found. A required experiment that begins at a message may miss 48 times, also when it is restaged.

A message that a share *p* of the workflows send is required with probability *p*³. One of its *n* experiments then misses it *N* times with probability 1 − (1 − (1 − *p*)^*N*)^*n*. For *n* = 20, the product is:

| *N* | *p* = 0.5 | The worst *p* |
|---|---|---|
| 6 | 3.4% | 4.0%, at 0.42 |
| 12 | 0.06% | 0.74%, at 0.25 |
| 24 | 10⁻⁷ | 0.11%, at 0.14 |
| 48 | 10⁻¹⁴ | 0.016%, at 0.07 |

A correct Python engine sent one message in every trace, and in 15% of its other workflows. Its run passed. The seven experiments at that message took 2, 2, 4, 5, 7, 10 and 10 attempts, so three had needed more than six.

## What remains

No finite run tells a rare message from one that the harness fails to recognize, so the rest is a [limit](../docs/limits.md). A message that never comes again now takes eight times as many workflows to give `blocked`, also in a replay.
