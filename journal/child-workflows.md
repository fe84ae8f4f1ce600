# Child workflows

## Problem

The contract had no child workflows, so a parent that forgets its child's id and starts a second child after a takeover (B17) could be shown only by an adapter that ran an ordinary step as a child on its own.

## Options

| Question | Option | Result |
|---|---|---|
| The contract | A nested workflow in the definition, with its own id and status | Needs step tokens, completion and histories for a second workflow in every part of the judge |
| | **A flag on one step, `runsInChild`** | Chosen. The child's only step is that step, so a second child is a repeat of it, and the judge needs no new rule |
| The child's id | Any | The judge bounds a claim by the first message that names the workflow. A host that saw only the child's id would get a bound that is too late |
| | **Must contain the parent's id** | Chosen. It is what DBOS does by itself |
| Finding the parent's host | From the traffic | No point says which host has the parent |
| | **Crash or pause both other hosts at the child's gate** | Chosen. A crash of the owner or of all hosts covers a parent beside its child |
| The verdict | A row of its own, as other capabilities have | Not done: verdicts of earlier releases lack the row, and `compare` expects every row in both. The experiments are required all the same, their findings are in the other rows, and the certificate says when none ran |

As with timers, the harness cannot see whether an adapter really starts a child.

## Results

`short-load` with a seeded sample of the experiments on child workflows:

| Engine | Sample | Outcome | Required experiments that landed, with 9 scenarios |
|---|---|---|---|
| `child-id-not-recorded`, changed to read `runsInChild` | 40% | fail | Stopped at the first violation |
| Its base | 40% | pass | 75 of 75 |
| DBOS | 30% | pass | 65 of 65 |
| Temporal | 30% | pass | 52 of 52 |
