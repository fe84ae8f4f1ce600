# A late repeat was given to an unrelated experiment

**Found by** `ReplayTest`, on busy cores.

**How it showed.** `late-redelivery` runs a step again 6 s after a restart. By then the cell was in its next experiment, a partition. The finding named that one, so its replay
passed: exit code 2 for the same build, and 0 for any other.

**Cause.** `JudgedCell` gave a finding to the experiment that declared its workflow, or else to the last one that had started.

**Fix.** If the repeat's sender started after the workflow was declared, the finding names the last experiment that restarted the sender or a service, or moved the clocks. No outcome depends on it.

**Tried first.** Replaying by the finding's id, which tries three other experiments. All three were wrong in the same way.

**Test.** `ReplayTest.shouldReproduceTheFindingOfAnUnchangedBuild`, unchanged. It failed in three runs of three before the fix.

**Left.** It is still a guess: a restarted process can repeat a step because of a later link fault. A replay does not repeat the cell's earlier experiments, so the manual says to
replay the unchanged build first.
