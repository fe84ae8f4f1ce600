# A run as a set of tasks

**Problem.** A run is one whole. Agent 0 holds its queue in memory and decides its seal, its agents are fixed at registration, and one quiet window serves every deployment. So the loss of an agent with
hosts discards the run, a lost cell agent discards all its finished experiments, and finished cells idle until the end. DBOS took 721 s on one machine and 2,786 s on a lab with twice the cores.

**State.** `effectcert run` and the lab both use one `TaskLoop`. [The switch](#the-switch) lists what changed from the first design.

## Decisions

### Items have identities, and tasks have numbers

The first design made a task a fixed batch with numbered attempts. One machine would then pay a quiet window, 300 s under `certification`, and a cell's start for each batch.
So there are two things. A **work item** has an id that follows from its content. A **task** is one deployment, numbered within its run and never reused, which takes items until its run has none or
its slot is needed. An item's attempts are its entries in tasks. In the simulation, 43 items on one machine use 3 tasks.

Batches follow from traces, and cannot wait for the trace's seal. So a deployment's **report** names an item's follow-ups and asks for retries at once, while only the judge's **result** gives coverage. If a repeated trace differs,
the run needs the follow-ups of both.

### The lease is a record, and the fence makes it safe

| Option | Why not |
|---|---|
| Agents renew leases in the registry | 100 agents would write constantly, and need its credentials |
| An agent stops its tasks when its lease runs out | An outage of the coordinator would cost every task. It adds no safety, since a paused agent cannot obey |
| The grant and its end are stored, and renewals are replies that the coordinator counts in memory | Chosen. A successor starts each timeout again |

A revoked task may keep running, but its streams are fenced before they are judged, so it can acknowledge nothing that the verdict lacks. A record names each member's process, so a restarted agent never writes a stream twice.
Timeouts count only the time in which the loop ran: a pause of the coordinator or the registry revokes nothing. An agent that fails a task gets none of that run for one lease timeout, doubling up to 64, unless no other agent can take one. Without that,
one broken disk used up all six attempts of an item, since its agent was always the emptiest. A restart or a silence counts too: the audit showed that a crash-looping agent otherwise takes all six attempts in 23 s.

### Orders are whole states

Each step sends each agent all its tasks with their goals, numbered by epoch and sequence. There is no command to lose or repeat, and a task that is absent is stopped. The cost is a request for each agent every 100 ms, or 500 ms in an idle lab.

### Store, then act

A step stores its changed records, and only then sends orders, fences or judges. The records are separate documents, so any subset may survive. Three rules follow: a run is scheduled only once its own record is stored,
a machine is reused only once the end of its lease is, and an outcome is written only once all results are. One document for a run would be atomic, but is limited to 256 KiB.
A failed write ends the epoch, as in `RegistrySession`.

### The seal

The decision to seal is the stored state `SEALING`, so no member is special. Members prepare concurrently. A round starts when all are quiet, and commits only if each has prepared with the activity count that it had
reported. "Still quiet" is not enough: a member can have activity and a whole new window while another holds its requests. A cell is a task with one member, and uses the same code.

Seals always come from the witness, never from the agent. So there is one path for sealed and lost tasks, and a task whose agent dies just after closing its streams still counts.

### Results

| Result | In a sealed task | In a lost task |
|---|---|---|
| Passed | Covers the item | Nothing |
| Violated, blocked | Covers it, and decides the outcome | Decides the outcome. The item runs again, so that it has a quiet window |
| A process failed | The second one is blocked | Nothing |
| Inconclusive | Runs again | Runs again |

After six attempts without coverage the run is `runner_blocked`. A blocked item is never retried, or an undetermined repeat could be retried until it passed. Results are stored, so a successor judges only what was in progress.
The cancellation and the outcome share one document, which orders them.

### Placement

The team with the fewest slots goes next. Between equal teams an idle cell wins, or each item would start a new cell. A full machine drains idle cells for another team, up to an equal share.
Every draining cell counts as that team's room, or all cells would be drained during the first one's window.

The first design gave main work whole machines. That would have run the main work of small runs one after another on a large agent, and left one machine's cells idle until the load had ended.
Now main work starts in the order of submission wherever its hosts fit, and only its load is kept apart:

| Run | The load waits for | During the load |
|---|---|---|
| Only scenarios, as under `quick` | All of its cell items | Nothing is paused |
| Over 100,000 steps, in a lab | The running items on its machines | Those machines begin no item of any run |
| Any other | Nothing, since one item of DBOS can take 70 s | Those machines begin no item of this run |

An agent whose last call failed, or that has been silent for 2 s, gets nothing new. Before that rule, the survivor of a two-member task failed first, on its broken tunnel, and the next attempt went to the dead member.

Cells start once the controls have passed, so an engine that cannot start fails once and not in every cell.

## The simulation

It runs `TaskLoop` and `TaskRunner` unchanged. The registry, the witness, the judge and the deployment are models; the witness and the judge have simulations of their own. So it shows that the scheduling keeps P1 to P5
given their contracts, and nothing about the real judge on a lost task.

| Size | Seeds | Sealed tasks | Lost tasks | Epochs | Time on one busy core | Violations |
|---|---|---|---|---|---|---|
| 4 agents, 3 runs, 12 faults | 200, in CI | 4,300 | 1,500 | 800 | 3 s | 0 |
| The same | 20,000 | 422,590 | 161,685 | 79,663 | 332 s | 0 |
| 100 agents, 40 runs, 300 faults | 20 | 28,612 | 1,021 | 168 | 55 s | 0 |

In the second row, 544 of 60,000 runs were `runner_blocked` without a cancellation, each after six attempts at one item. The third wrote 50 records for each simulated second, with items of 2 s.

What it found:

| Finding | Seed | Fix |
|---|---|---|
| A step revoked a cell and gave its machine to main work. Only the second record was stored, and the successor ran both | 1 in 1,200 | The second rule of "Store, then act" |
| A wrong pass: a member prepared while a late duplicate was unread, or held since an aborted round | 2 in 9,000 | The model was wrong, since the gateway drains its sockets first. But `TaskDeployment.prepareSeal` had not required that, and now does |
| Narrow main work overtook wide main work that waited for machines | A scripted case | The waiting run keeps its turn between passes |

**Wrong guess.** Random faults were expected to reach the seal's races. With the activity count removed, 300 seeds found nothing. The simulation now also cuts links when a member's stage changes, and finds it.

Twelve mutations at the boundaries run in CI, at least one for each check. Twenty one-line mutations of the production code were also tried once. Sixteen failed the tests at first. The others removed the pause correction,
the wait before acknowledging a cancellation, the waiting run's turn, and the rejection of replies from an earlier round. Each now has a test. Two others were caught by one seed only, and survived once a fix had changed the histories, so `TaskDriverTest` and `TaskLoopTest` script such rare cases.

Those figures are of the first design of the placement, with steps of 250 ms. Not simulated: a restored registry, the installation of builds, logs, and a judge that ends its coordinator.

## The switch

`PhaseDriver`, `SealProtocol`, `RunSealer`, `CellAgents`, `AgentGroup` and the checkpoint are gone. These decisions differ from the plan, or were open in it.

| Question | Options | Chosen |
|---|---|---|
| Who decides the outcome? | The loop's tally of results, or the judge | The judge, from the bundle alone, so that `verify` agrees by construction. The loop's outcome only ends the scheduling |
| How does an agent learn an item? | It fetches a document by the id, or the order carries the item | The order. Agents need no access to the registry. The registry keeps items and seals in chunks, and records hold their positions: a trace's 1,000 follow-ups are 350 kB, above a document's limit. The initial items were first assumed to be few, and the first full-size run failed at 263 kB |
| Do queued runs enter the loop? | All of them, or only admitted ones | Only admitted ones. An active run holds its plan and its builds, and a queue can have 4,000 runs. So `FairQueue` and `AgentPool` remain, for admission and the forecast, and share `HostPlacement` with the scheduler |
| Task numbers after a restore | Check the witness before each task; draw random numbers; a receipt for each task; a range for each execution | A range of 100,000, counted by the start marks beside the receipts. The witness's first shard is restored too, so it proves nothing, and a receipt for each task costs a sync on every node |
| Epochs after a restore | Agents would refuse the lower ones until their restart | An offset in the registry. A refused coordinator raises it, and only the holder of the lease can write it |
| A witness shard without a majority | End the run, as before, or wait | A lab waits, and shows why. A cancelled run and a local one end without the missing seals |
| A failure in every attempt | Six attempts for each of 3,000 items, or an abort | The sixth lost attempt at one item aborts the run |
| A cancelled task's window | All of it, or `outageTimeout` | `outageTimeout`, after which it is fenced. Main work that has submitted nothing is fenced at once |
| Records of a finished run | Keep them, reuse keys, or delete them | The registry got a command that deletes a prefix. Only the streams' sizes stay, compressed, since a purge needs the tasks' names |
| How does an agent join? | Coordinators read the config again, or agents announce themselves | Announcements, so no file has to reach the coordinators. Receipts stay on the configured nodes, since their quorum needs a fixed set |

A local run restarts an agent that exits, since it has only one by default. Its resumption needs no mechanism of its own: the command keeps `lab/`, starts the nodes on new ports, and acquires the next epoch.
It knows that the old agents have ended, and so does not wait for their leases.

A `quick` run on two agents lost the main task and 7 cells to a pause of 28 s, and was then interrupted in its quiet window. The resumed run repeated the main work and 10 of 56 experiments, and passed.

Logs are still collected only at the end of a run. [The load across machines](load-across-machines.md) came later.

## A slow registry during the load

`SlowShardTest` pauses the first shard for 1.5 s of every 2.5 s. Evidence is still stored, but Ratis may elect no leader, since each pause deposes the leader and restarts the followers' timers. Before tasks, the load needed no
registry. Now a cell that ended in the load needed a write, the loop waited for it, the main task never began its next phase, and `run` gave up after 20 s.

While a write is pending, the loop now repeats its last stored requests every second, with only their phase limits advanced. They keep their sequence, because a higher one would pass for an answer to orders that were not sent.
A local run waits a minute for the registry.

## Three wrong answers

| Bug | Cause | Fix |
|---|---|---|
| Six losses of one item gave `blocked` as `work-skipped` | The abort makes the other tasks record skipped work, which stood for every omission | If work was skipped, a task was lost, and no task shows a violation or a failure of the engine, the verdict cites that loss. A cause in the record was the alternative, but a lost task cannot write one |
| Most replays of a large `selftest` got no task within a minute | The timer that detects a dead agent also ran while the agent served other runs. And the limit of one cell, once for each run, had become the agent's | The timer runs only while no responding agent has any task. The shared agent gets a slot for each parallel replay |
| Crashes of the agent filled its disk | Only the process that opened a workspace deleted its data | An agent deletes all but the logs when it starts |

## What a crash costs on one machine

A cell seals only once its run's queue is empty, it is spent, or it has had 256 items. One crash of the only agent so cost about 1,900 experiments. This was decided by argument, not by measurement.

With a quiet window W, no work is safe until W after it has ended. So any rule still loses the last W of work, and the unsealed main task with its whole load.

| Option | Gain | Cost in every run |
|---|---|---|
| Replace each cell after it has worked for a time R | At most R + W of the experiments are lost | A start for each cell and period, and a share W / (R + W) of the cells only waits. Memory, descriptors and idle polling already bound their number |
| Count the finished experiments of a lost cell | Nothing is lost | None in time, but no window follows them, so a late duplicate is missed (S3) |
| Let cells outlive their agent | Nothing is lost | The agent is their proxy and their gateway, so its crash is a fault that no record shows |
| Change nothing | | |

Under `certification` W is 300 s, and the experiments take 220 to 830 s on 32 cores. Replacement saves anything only if R + W is below that, so R is at most about W. Half of the cells would then be waiting, which costs
hundreds of seconds in each run to save at most 530 s in a run that crashes. The only crashes seen had one cause, which [is fixed](launcher.md#machine-code-in-the-aot-cache).

So nothing changed. The loss is bounded by one repetition of the run's unsealed work, and by 256 items for each cell where a slow machine runs for hours. A second agent halves the cells that one crash loses.
