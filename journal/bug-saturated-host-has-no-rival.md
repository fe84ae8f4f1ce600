# Renewals that starve on a saturated host passed

**Found by** a tester of engines.

**Symptom.** An engine that renews its leases on its pool of 8 workers passed all of `thorough`. With one busy host and one idle host, it delivers each step three times.

**Cause.** The experiment occupied all hosts together. Every lease expired, but no host had a worker with which to claim one.

**Fix.** A second required experiment occupies every worker too, and then opens the gates of all hosts but the busiest. Those drain the queue and stay idle for `recoveryDeadline`.
The engine now fails, and its twin with a thread for renewals passes.

| Option | Why not |
|---|---|
| Keep one host down, and start it later | Its crash could excuse a repeat, and a sharded engine needs that host |
| A second phase in the existing experiment | It would hold steps for far longer than `recoveryDeadline` |

**Test.** `ActionsTest.shouldKeepOnlyTheBusiestHostSaturated`.

**Cost.** One more experiment of up to 384 workflows.
