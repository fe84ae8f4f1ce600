# A pause of the coordinator counted against the agents

**Found by** a reading of the code.

**How it showed.** A process that was stopped for longer than a call's timeout cancelled the call on resuming, although its target was healthy. That drops an agent that holds only cells, or aborts the run.

**Cause.** The timeout measured elapsed time. An earlier fix polled the agents that hold only cells once more, for 1 s, and covered no other call.

**Fix.** `ParallelCalls` waits in steps of 100 ms, and counts at most 300 ms for each. The second poll is gone.

**Test.** `ParallelCallsTest` stops a JVM during a call.

**Cost.** A starved coordinator waits longer for a dead agent.
