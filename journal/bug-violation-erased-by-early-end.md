# A task that ended early erased its violation (ERASE-1, 2, 4, 6, 7, 8; DOC-3, DOC-31)

**Found by** independent tests of the lab and of the operator's tools, and by a review of the design. The status showed a duplicate as `provisionalViolation`, and the lab then signed `pass`.

| Id | What followed the defect | Result before | Cause |
|---|---|---|---|
| ERASE-1 | A pause of 3 s, which moved the quiet window past the drain deadline | `pass` | A lost task's repeat counted only if each possible executor later sent or exited. An idle host does neither |
| ERASE-2 | A restart of the agent, or an outage of two witnesses | `pass` | The same |
| ERASE-4 | A cancellation | `runner_blocked`, and no failure on the build's record | An aborted task was fenced without a seal, and then judged as lost |
| ERASE-6 | An exceeded limit | `blocked` | `ResultTable` voided the finding, and `TaskMerger` restored it only for lost tasks |
| ERASE-7 | A further repeat or resend just before the loss | `pass` | Completeness was measured from the step's last attempt |
| ERASE-8, DOC-31 | The loss or the cancellation of a task with a lost effect | `pass`, `runner_blocked` | Only a quiet window proved a lost effect, and only the findings of `checkStep` outlived their task |
| DOC-3 | The loss of the agent, within seconds | `pass` | The next attempt decided an undecided repeat, and a rare defect does not recur |

**Fix.** Agents record watermarks, `Finality` decides for every deployment what is final, an undecided finding gives `runner_blocked`, and an abort seals. See [watermarks](watermarks.md).

**Tests.** `FinalityPropertiesTest` and `LostTaskSimulationTest` test the invariants on the real judge. `MainTaskTest`, `LostCellTest` and `SealedCellTest` have the single cases, and `TaskDriverTest` and `AgentServerTest` the abort.
`TaskFaultTest` loses a member under a correct engine, and the audit's round `repeats` has the broken one.

**Cost.** One record a second for each agent of each task. A provisional violation shows 1 to 3 s later. No experiment was added.
