# BLOCK-1: a busy lab blocked correct engines

**Found by** the trial of a deadline day at full size. Two correct engines with a lease of 1.5 s were `blocked`, with no rerun. Their cells' hosts "showed no sign of running" for 0.9 to 2.4 s.

## Cause

The reproduction was a lab on one machine, with four runs of `reference:effectively-once` on three agents that shared three cores. A sampler read the `schedstat` of every host's threads five times a second.
The runs had 196 host stalls that no fault caused, of up to 6.5 s.

| Guess | Measurement |
|---|---|
| A host is not scheduled for seconds, because of the autogroups' weights | Wrong. A thread waited at most 5.3 ms for a time slice at the median, and at most 249 ms in the mean of one sample |
| The count of `SchedulingDelayed` shows the starvation | Wrong. A certification of the reference engine alone on 32 cores has 10,889 such records, with a median delay of 55%, and no unplanned stall |
| Memory | Not here: tens of GiB were free. It was not measured on the lab |
| **A long computation, stretched** | Most long stalls began within seconds of the host's readiness, in which its one carrier thread was runnable about 90% of the time. With an AOT cache that lacked its JSON library, such a host's first workflow computes for 0.25 s on that thread, and its compiler for 0.13 s in the same session. A build on a lab then had no cache at all. The peaks of the slowdown were 3 to 8 |

So a silence is the engine's longest computation times the slowdown at that moment. The agent limited only the mean slowdown, to the same 2.5 for every engine, and the minimum of cells for each main task overrode even that.
The judge then took every stall of a host for the engine's noise.

## Options

| Option | Assessment |
|---|---|
| A lower limit on the slowdown, scaled by the shortest lease | The computation is unknown. A limit that suits this variant would idle the machine for the plain reference engine, which has the same lease |
| The kernel's pressure stall information | It covers the whole machine and not the affinity mask, is often disabled, and says nothing of one host |
| Sampling every thread of every host | Tens of thousands of reads a second |
| A lower weight for processes that start | The stalls follow the readiness. See also [agent-starvation.md](agent-starvation.md) |
| Any overlap with `SchedulingDelayed` makes a doubt the lab's | It would hide the engine's own hangs on every machine that is used well |
| **The kernel's account of a host whose health response is overdue** | Chosen. It costs nothing while hosts answer, tells a starved host from a sleeping one, and is relative to that engine's own stall threshold |

## Fix

`StallDetector` reads the run-queue time of the host's threads and the stolen time once a response is overdue, and again at the next traffic.

- **Admission.** If the host waited for a third of that time, `StarvationLimit` lets no further experiment of any run start until a quarter of the working cells have ended. No minimum overrides it, except that one cell may work.
  It fires below the stall threshold, which is at most half of the shortest timeout. The limit recovers ten times faster while threads hardly wait, or the starvation of a load's hosts would slow the experiments after that load.
- **Whose noise.** `HostStalled.starvedNs` makes the stall a `HOST_STARVATION`, which every rule reads as before. Only the reason changes: `repeat-during-lab-noise`, `experiment-disturbed` or `harness-stalled`.
  A wait for a service in a cell is the lab's if it overlaps a slowdown of 3 or more.
- **A main task's start.** It started two hosts for each core at once, also beside other runs' cells. There it now starts one for every two cores. This was not measured by itself.

An independent test broke the first version. A host with a helper at nice 19 counted as starved, and so one team throttled every run of its agent. Time stolen from any processor also counted for a host that was paused.
Threads of a lower priority are now left out, stolen time counts only on the processor of a runnable thread, and the limit falls only if the agent's own probe confirms a slowdown of 1.5.

## Result

Two runs on two agents that shared three cores, for about 170 s, without the AOT cache. Each column is one trial, and both had the new records.

| | Without the limit | With it |
|---|---|---|
| Unplanned host stalls | 130 | 88 |
| Of 1.5 s or more | 24 | 5 |
| The longest | 3.1 s | 1.8 s |
| Share of the time with a slowdown above 3 | 53% | 19% |
| Attempts begun, and discarded | 94, 51 | 78, 40 |

So the limit shortens the stalls, but does not end them here. This engine reaches the stall threshold of 0.5 s at a slowdown of 2, and on three cores the start of one cell gives that. Three of the five long stalls were in a main deployment, which no admission of cells can prevent.

With the incomplete AOT cache, three runs on those two agents had 265 stalls in about 7 minutes, and 10 of them lasted 1.5 s or more. No repeat was undetermined. One run passed, and the other two were cancelled unfinished.
Once the variants had a cache of their own, which cuts the first workflows to about 0.1 s, the same three runs all passed within 327 s, with no unplanned stall and 4 discarded attempts.
That gain is mostly the engine's: one with a slow first workflow and a short lease still stalls on so small a machine.

On a busy lab of nine agents of 8 cores, version 0.5.0 blocked `effectively-once` in three of three trials. With the first version of this fix and the incomplete cache, one trial gave `runner_blocked` and a rerun, for 7 repeats of starved hosts.
Its longest stalls, of 2 to 4.5 s, all came while another run's main hosts started, which that version did not yet limit.

The certifications of the reference engine and of DBOS on 32 cores had no unplanned host stall before the change, so the limit should seldom apply there.

**Tests.** `ProcessorWaitMeterTest`, `StallDetectorTest.shouldReportStarvationBeforeItCausesAStall`, `CellCapacityTest.shouldStartNoJobWhileHostsStarveWhateverTheMinimumOfItsMainTasks`,
`LabStallTest.shouldChargeADoubtToTheLabIfItStarvedTheHostButExcuseNothing` and its neighbours, `ExperimentJudgeTest.shouldDiscardForHostStallOnlyBeforeTheFault`, and `NoiseInvariantsTest`.

**Not covered.** A starved service of a main deployment leaves no such record, since only cells record the slowdown. An engine that starves its own threads by pinning them still gets `runner_blocked` for its doubts.
An agent that leads no session cannot raise its weight. A lab that was started so had thousands of `AgentStalled` records, but this bug also shows without that.
