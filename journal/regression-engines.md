# The regression engines on the rules of 0.5.0

## Problem

Twenty-two patched copies of the Python example had once shown wrong or useless verdicts. None had run since the loss logic was rebuilt. Their expected outcomes are model-labelled.

## Method

A whole `thorough` run of each would have taken hours of cores. So each broken engine got the smallest run that can expose it, with `--fail-fast`, and each correct one got `quick`. All had seed 1, and shared 3 or 4 cores.
That shows that the judge convicts each defect, but not that a whole run reaches it. Most of these runs predate batches.

## Results

| Engines | Run | Outcome |
|---|---|---|
| 8 broken | The replay of one scenario or experiment | `fail` |
| 3 broken | `quick`, or its races and load | `fail` |
| 3 broken | `thorough` with a filter. Two ran again with batches | `fail`, each by an experiment |
| 6 correct | `quick` | `pass` |
| A store that closes connections | `quick` | `blocked`, as permitted |
| A session lock | `quick`, with batches | `blocked` as `ownership-is-connection`, and `pass` once it declares that |
| 2 of the correct ones | A tenth of `thorough`, with batches | `blocked` as `workflow-unfinished` |

The last outcome is right. These engines turn SQLite's syncs off, which was harmless before runs staged a loss of power. Their store then forgets a workflow that it had accepted, and those were the only findings.

The engine with racy recovery first failed in the load, by chance. Without the load's faults, an experiment failed it. The session lock declares 200 ms, and three runs on 4 cores stalled it so often that it did not finish in 5 minutes. Alone it took under 90 s.
