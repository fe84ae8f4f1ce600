# A close was dated before the fault that caused it

## Problem

The replay of the held syncs on db-scheduler with `synchronous_commit=off` was `blocked` by the rule `stale-pool` in 4 of 4 runs on an idle machine. It must fail: the step runs again after its workflow was reported complete.

The first guess was a regression of the judge, since a whole `thorough` run of an earlier commit had failed that engine. But the same replay of the same commit failed on two busy cores. Its records show why:

| Time | Record |
|---|---|
| 0 ms | The workflow is complete |
| 26 ms | The crash of the services starts |
| 159 ms | The owner's idle connection ends |

The judge dated each close a record delay before its record, here 100 ms. If the close came sooner than that, as it does on an idle machine, the stale pool began before the completion. The owner could then have
lost its step in time, and the repeat could be a slow successor. So the expectation was right, and the verdict depended on the speed of the machine.

## Options

| Option | Result |
|---|---|
| Wait a record delay between the completion and the crash | Rejected. It repairs one experiment, and gives a store time to sync or replicate in each other one that faults at the completion |
| A shorter record delay | Rejected: another threshold |
| **Date no event before its cause** | Chosen. The start of a fault is recorded before the fault is applied, so that record is a bound |

## The other facts with this error

They were found by reading each fact that is dated before its record. Each has a scripted history in `FaultAfterCompletionTest` or `MemberFaultTest`.

| Fact | A repeat after completion was | Now begins no earlier than |
|---|---|---|
| A stale pool | `blocked` | The crash, reset, pause or partition |
| A request that failed in the crash of a member or a peer | `blocked` | That crash |
| The same, as the proof of a loss by a peer's exit | **Explained**, within a stall threshold of the completion | That crash |
| An exit after SIGTERM | **Explained**, likewise, and otherwise `blocked` | The stop |
| A cell's restart of a host | The same | The end of the previous experiment |

An exit that the harness did not request has no such bound, and keeps its delay.

## Risk

A connection that closes by itself just before its member's crash, and whose record follows that of the crash, is dated up to a record delay late. The outage of all services has always been treated so.
