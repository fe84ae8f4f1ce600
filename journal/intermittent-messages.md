# A message that the traces had by chance

## Problem

A message in all three traces is required. One that half of all workflows send is in all three one time in eight, and one of its many experiments then misses it six times, which blocked a correct engine.

## Options

| Option | Why not |
|---|---|
| More traces, or more attempts | Another threshold. It only makes the case rarer, and costs every run |
| Waive any message that does not come | A defect in the matching of points would silently remove coverage |
| Take the missed attempts for further traces | Built, and taken out again |

An attempt that completes its workflow without reaching its first point had no fault, so it refutes that every workflow sends the message. The judge made such an experiment optional after six of those,
if another experiment had reached the same point. A second reading found that this can pass on missing coverage:

- All six attempts run on one cell, so a lasting state of that cell would waive every experiment that it takes at the message.
- The other experiment need not have landed, nor have had the same workflow and precondition.

## What remains

The issue is open. A sound waiver needs the attempts on two or more cells, a required experiment of the same workflow and precondition that landed at the point, a count in the verdict,
and the same rule in the audit. It also narrows the promise that a pass covers every required experiment.
