# Quiet accrued while the engine could not commit

**Found by** an independent test of the core under faults.

**How it showed.** An engine with a duplicate 7 s into a window of 10 s got a signed `pass` when the agent's disk was frozen, or its store was stopped, in the quiet phase.

**Cause.** As for [a hung host](bug-hung-host-quiet.md): `QuietTracker` ignored `DiskStalled` and `ServiceDelayed`, while health checks and canaries still passed.

**Fix.** The time of a stall of the disk is deducted from the accrued quiet. So is a wait beyond `canaryLapse` in the main deployment, if its shape was profiled as prompt and never waited that long on an undisturbed host before.
The second condition is for a long poll that is prompt while there is work. Both of the tester's runs are now `runner_blocked`.

An independent test of that fix found three faults. One earlier stall of the store marked its shapes as long polls for ever; the mark now ends once the hosts are idle and the shape does not wait. A long poll that begins only in the quiet
phase counted as a hang; only its first wait does now. And an agent that holds only cells was not dropped when its disk delayed the window; it now reports that.

**Not chosen.** Restarting the window: a stall of a second late in it would miss the drain deadline. Counting every wait: an engine with long polls would never be quiet.

**Tests.** `QuietTrackerTest.shouldAccrueNoQuietWhileTheDiskHangs` and `shouldAccrueNoQuietWhileAServiceHangs`.

**Cost.** A slow disk lengthens the window, and stalls that add up to the drain deadline give `runner_blocked`. So does a store that hangs by its own fault. The judge does not check the deduction again.

**Still open.** A hung service is not seen in a cell, where an experiment can leave a request unanswered for ever, nor if no prompt shape is waiting, as under TLS or with a short request timeout. Nor is it if the store has already stalled with no idle period since (`QuietTrackerTest.knownIssueHangOfTheServiceOfACellAccruesQuiet`).

**A second hang.** A further independent test stopped the store twice in one quiet window, 6 s apart, and a broken engine passed: the second wait counted as the next long poll.
The first hang is now forgotten after an idle period without one. Test: `QuietTrackerTest.shouldFindASecondHangAfterAnIdlePeriod`.
