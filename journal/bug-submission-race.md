# A start that checks and then creates passes

**Found by** an independent test with engines made from the Redis template.

**Symptom.** A late write of one submission resets a workflow that another has started. About 220 filtered experiments fail that engine with a `barrierTimeout` of 5 s, and pass it on two seeds with the 10 s of `certification`. Its `recoveryDeadline` was 8 s.

**Cause, by reading.** `SUBMIT_AGAIN` releases the held message before any host polls. Only the harness's own retry, after `barrierTimeout`, lets a step run during the hold.

**Open.** No fix was tried, and it has no test. A sequence could delay each request before the first effect until completion, and submit again meanwhile. Signals and the creation of schedules may have the same gap.
