# QUEUE-6: stalls discarded a main task, and nothing said why

**Found by** the trial of a deadline day at full size. DBOS's main task ran twice, which cost 22 minutes.

## Cause

Each stall of over 90% of `canaryLapse` restarted the quiet window. An agent that stalls once in every 300 s therefore never completed one, and failed the task at the drain deadline.
The fixes of ERASE-1 had made such a task's findings count, but had not changed the window. The verdict named only the cause of the first lost task, and none for a task that was sealed but disturbed.

## Options

| Question | Options | Choice |
|---|---|---|
| A stall | Restart the window, and only move the deadline; deduct the stall | Deduct it. With restarts, a window of 300 s still never completes on such an agent |
| A stall of a host alone | Restart, as before; deduct it too | Deduct it. A freeze of the agent is recorded as the hosts' stalls too, in any order, so the two cannot be told apart when the first record arrives. A host's own stall still uses up the drain deadline |
| A stall just before the seal | Nothing; a last silence | `redeliveryHorizon` must follow it, since a request that failed in it is resent within that time |
| A stall that is recorded after the closing workflow, but began before it | Make up for it afterwards; restart | Restart. Some defects need an engine that was idle for a whole window. This also keeps a host that hangs for good from ever sealing |
| A window that restarts after a stall, as by a resend | Fail the task, as before; renew the deadline | Renew it, up to three deadlines in all. An engine that is late although the lab ran for a whole deadline is now blamed in its first task |

An agent that has all its quiet no longer counts the wait for the task's other agents against its deadline. The coordinator takes accruing quiet for progress, or its own timeout would end a prolonged window.

**What the deduction gives up.** The window is whole in undisturbed time, but is no longer unbroken. An engine could skip a periodic sweep that falls into a stall, and the next one could come after the seal. A stall below the threshold always had that effect.

## Fix

`QuietTracker` deducts the union of the stalls. `WindowStalls` lets the judge extend the window backwards by those on record, and the whole extended window must be free of requests, faults and exits.
`coverage.tasks.discardedTasks`, the report, the summary and the coordinator's log give each discarded task's cause.

## Result

A lab on one machine had a window and a drain deadline of 20 s. Nodes were paused for 3 s in every 8 s of the quiet stage, up to five times. Each row is one run.

| Code | Paused | Engine | Outcome | Discarded tasks |
|---|---|---|---|---|
| Before | The agent, twice | Correct | `pass` | 7 of 18 |
| After | The agent | Correct | `blocked` as `too-few-fault-hits`, since that trial's filter had left out the partitions | 0 of 7 |
| After | Two witnesses | Correct | `pass` | 0 of 13 |
| After | The agent | Repeats a step 27 s after its effect | `fail` | 0 of 13 |

**Tests.** `ProlongedWindowTest`, `QuietTrackerTest`, `ClosingTest.shouldRequireAWholeWindowOutsideOfTheStalls`, `TaskMonitorTest`, `DrainTimerTest.shouldNotCountTheWaitForAnotherMember`,
`TaskDriverTest.shouldTakeTheAccrualOfQuietForProgress`, `MainTaskTest.shouldSayWhyEachMainTaskWasRepeated` and `DiscardedTaskReportTest`.
