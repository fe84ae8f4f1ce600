# A run that can never fit was accepted while an agent was down

**Found by** an independent test of the core under faults.

**How it showed.** With one agent stopped, a lab of 8 hosts accepted a run of 200, which stayed queued.

**Cause.** The capacity was checked only if every agent was healthy.

**Fix.** An agent that is down counts with the `maxHosts` of the config. If it has none there, its capacity is unknown, so the run is accepted, and its `problem` says what it waits for.
Cancelling such runs once all agents are healthy was rejected: taking an agent out of the config for a day would cancel accepted runs.

**Test.** `NodeMonitorTest`.
