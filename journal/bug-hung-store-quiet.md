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

Waits alone missed a hang in a cell, under TLS, behind a timeout that resets its connection, and after an earlier stall. The probes below find those.

**A second hang.** A further independent test stopped the store twice in one quiet window, 6 s apart, and a broken engine passed: the second wait counted as the next long poll.
The first hang is now forgotten after an idle period without one. Test: `QuietTrackerTest.shouldFindASecondHangAfterAnIdlePeriod`.

## Probes

**How it showed.** A developer made the stores of the cells hold a lock for 12 s of the quiet phase. An engine with a duplicate behind that lock passed.

**Fix.** `LivenessMonitor` asks for positive evidence, in every deployment, once the window is full. It requests the status of an unknown workflow, which needs the store, and sends each service an empty
connection, which a frozen process cannot close. Neither depends on the protocol, and a store that only holds long polls answers both. A probe counts only if the deployment has answered it before. The seal waits for the answers.

The first version probed throughout the window, whenever a host waited. An independent test showed that this kept an engine with long polls from ever being idle, and hid a duplicate of its idle compaction.
It also found two correct engines that were never quiet, because the probes had been calibrated before the first workflow: a 404 that got slow with the store's size, and a service that takes one connection at a time.
The main deployment is now calibrated after the load.

| Rejected by reasoning | Why |
|---|---|
| The status of a completed workflow | A host can cache it |
| Unread bytes in the service's sockets | A backend that waits for a lock leaves its client's last message unread |
| Counting the waits of cells | An agent that holds only cells has no idle period in which to learn the long polls |

## Live time

**Found by** an independent test of the probes, which were then sent once, at the end of the window.

| Engine | Result | Cause |
|---|---|---|
| One 500 at calibration, then a hang and a late duplicate | `pass` | 500 became the expected code. One missing response dropped the probe |
| The cells' stores resume 1 s after the window, or within it, and repeat a step 3 s later | `pass` | An answer at the end says nothing about the window |
| Correct, with a service that takes one connection and gets it late | `runner_blocked`, without the probe's name | The calibration preceded the client |

**Fix.** One rule replaces the single probe and its sleep: a deployment needs a whole window of time in which it has shown that it works (`LivenessTracker`). Its traffic counts first, and
probes supply the rest once the idle window is over. A calibration only adds knowledge, so a hang at the second one, as after the drop of an agent, removes no probe.
A service that has gained a client since it answered may be at capacity, unless it is stopped. Cells with shifted clocks are probed too. The finding names the probe, and the other deployments add none.
The tester's three engines now fail, fail and pass, and those of the earlier tests keep their results.

| Option | Why not |
|---|---|
| Calibrating after a cell's last experiment | The client of a serial service can come later still |
| Waiting `redeliveryHorizon` after a slow answer | It misses a hang that ends just before the probe |
| Probing the second half of the window | It halves the only idle time |
| Counting a service's clients at each calibration | One read of the kernel's socket table takes up to 1.3 s on a busy machine |
| Keeping the drain deadline | A correct engine was `runner_blocked` on a busy machine. One stall in the second window was enough to miss the deadline, which now moves by two windows |

**Tests.** `HungServiceTest`, `LivenessTrackerTest`, `LivenessProbeTest`, `PhaseDriverTest.shouldContinueDrainDeadlineOfPredecessor` and `ExperimentJudgeTest.shouldNameOnlyTheCellAndTheProbeThatOverranTheDrainDeadline`.
The frozen case of `HungServiceTest` now freezes a service that no status request reaches.

**Cost.** An engine with long polls, or with a service that is silent for `canaryLapse`, waits for a second window: 300 s more in a certification. A late wait of any other engine costs up to `redeliveryHorizon`.
A service that hangs for ever ends the run two windows later than before.

**Still open.**

- A hang that spares both probes and outlasts them is seen only by the rule for waits, and so not in a cell or under TLS (`QuietTrackerTest.knownIssuePartialHangOfTheServiceOfACellAccruesQuiet`). Its records are those of a long poll without a timeout.
- A deadlock of a service that no status request reaches looks like a service at capacity, if it has gained a client since its calibration (`LivenessProbeTest.knownIssueDeadlockOfAServiceWithANewClientCountsAsAnAnswer`).
- After a jump of the clocks, a hang is made up for only until the second window ends, because the jump itself hangs correct engines (clock-faults.md).
