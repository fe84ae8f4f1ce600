# Runs were cancelled for waiting (QUEUE-4, DOC-43)

**Found by** a tester of 0.5.0; the restart of the count was a documented limit.

**Symptom.** With no fault, the lab cancelled 6 to 8 of a team's 10 correct runs. A takeover restarted every run's count.

**Cause.** A team's oldest run got all of its cells, and a run's time counted whenever it had a lease, as its waiting main task did. The count was only in memory.

**Fix.** A team's runs share its cells equally. That alone would make all ten equally late. So while some of a run's work waits for room, its time counts in proportion to its share of the lab's working tasks, which is about what it would have taken alone. The counts are stored every 10 s in one registry document. The core-hours that a run really uses are still not limited, since no agent reports them.

**Test.** `CellSharesTest`, `RunTimeoutsTest.shouldContinueTheCountAfterATakeover`.

**Cost.** A team's oldest run ends later if the team has others. One registry write in 10 s.
