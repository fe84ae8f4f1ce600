# Stopping the hosts at the drain deadline counted as a hung host

**Found by** an independent test of the lab under faults.

**How it showed.** A run whose quiet window the lab had delayed was `blocked` as `never-quiet`, instead of `runner_blocked`.

**Cause.** A killed host is silent until its exit is seen, which is recorded as a stall. The judge looked for a hung host from one window before the deadline to the end of the run.

**Fix.** Only the part of a stall before the deadline counts. A run that has passed the deadline still cannot pass.

**Test.** `RedeliveryTest.shouldBlameTheEngineOnlyForSilenceBeforeItsHostsAreStopped`, whose twin hangs before the deadline and stays `never-quiet`.
