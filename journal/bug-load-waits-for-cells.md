# QUEUE-8: a load delivered nothing until the cells on its agents were idle

**Found by** the full-size deadline day of 0.5.0, in nine runs. Their loads delivered almost nothing for their first 15 to 201 s.

**Cause.** `TaskScheduler.withholdsLoad` kept a full-size load from starting while any item of any run was running on any of its agents. Those agents began no new item meanwhile.
So up to 17 machines emptied while they waited for the longest experiment on one of them, and the progress already showed the stage `load`.

On nine agents, `effectively-once` reached its load beside the cells of DBOS. Its count of effects stayed at exactly 3,280, the number before the load, for 24 s.
That ruled out the other suspect, a pacer at its minimum, which would have delivered thousands a second.

| Option | Assessment |
|---|---|
| Stop new items when the main task is placed | Shortens the wait by the 20 to 70 s before the load, but idles the agents for just as long. An item of 200 s still delays the load |
| Cancel the running items | Loses their work, and needs a new order in the protocol |
| **Start the load beside them** (chosen) | It is what a run on one machine does. The pacer starts with one workflow for each host, and raises that only while no noise is recorded |

**Fix.** The load waits for no running item. The machine of its services begins no item until the load has ended. [The other members](lab-at-full-load.md#cells-beside-a-load) take items while their processors have room.

**Tests.** `TaskSchedulerTest.shouldStartAFullSizeLoadBesideTheRunningItemsOfAnotherRun` fails without the fix.
The simulation had checked that no cell works on any machine of a load. It now checks that the machine of the services gets no item during the load, and that check still detects the mutation `ITEM_REPORTED_EARLY`.

**Rerun.** In [three deadline days](lab-at-full-load.md#deadline-day), the nine loads that began on a busy lab waited 15 to 60 s with 0.5.0, and at most 1 s with the fix, which is the sampling interval. With 1,000 hosts the wait fell from 54 s to 1 s.
