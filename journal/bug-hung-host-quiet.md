# A hung host accrued quiet (L7)

**Found by** a review of the code.

**Symptom.** With one host of the reference engine under SIGSTOP from the start of the quiet phase, `quick` passed. A late duplicate of that host could not have been seen.

**Cause.** `QuietTracker` and the judge ignored `HostStalled`, and an open stall was recorded only at the commit.

**Fix.** A stall longer than `canaryLapse` restarts the window, as one of the agent does. Open stalls are recorded before the seal is prepared. The judge checks the same. A host that hangs until
the drain deadline gives `never-quiet`, unless the agent stalled with it.

A cell whose clocks were moved a day ahead is exempt, because that jump hangs the threads of a correct Python host (clock-faults.md).

The agent restarts the window at 90% of `canaryLapse`, but the judge at first blamed a host only from 100%, so stalls in between gave `runner_blocked`. Both now share one threshold
(`RedeliveryTest.shouldBlameTheEngineForEveryHostStallThatRestartsTheWindow`).

**Options that failed.** Restarting on every stall was rejected: among hundreds of hosts, pauses of half a second would prevent any window. Recording only at the commit would
end a run of several agents as `runner_blocked`, since the other agents cannot abort then.

**Tests.** `QuietTrackerTest.shouldRestartAfterHostStallLongerThanCanaryLapseUnlessItsClocksJumped` and `RedeliveryTest.shouldNotCountTheSilenceOfAHungHostAsQuiet`. The run above is now `blocked`,
for a host of the main deployment and for one of a cell.

**Cost.** A stall of 5 s costs a certification up to one more window. A host whose health endpoint answers while its workers hang is still not seen.
