# An engine that forgets completed workflows by count passes

**Found by** an independent test with engines made from the Redis template.

**Symptom.** With the last 20 workflows kept, `quick` passes, and fails on the same seed with `--cells 1`. With 1,000 kept, a run of 2,500 workflows passed. A receiver outside the harness confirmed the duplicate.

**Cause, by reading.** Only cells submit a completed workflow again, so its age depends on how many jobs its cell got.

**Open.** No fix was tried, and it has no test. The main deployment could submit its oldest completed workflows again after the load. That needs a record of its own, and workflows that await no dispatch.
