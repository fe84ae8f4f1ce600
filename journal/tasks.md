# A run as a set of tasks

**Problem.** A run is one whole. Agent 0 holds its queue in memory and decides its seal, its agents are fixed at registration, and one quiet window serves every deployment. So the loss of an agent with
hosts discards the run, a lost cell agent discards all its finished experiments, and finished cells idle until the end. DBOS took 721 s on one machine and 2,786 s on a lab with twice the cores.

**State.** The scheduling core and its simulation exist. Nothing in the product calls them; [the steps](#migration) that do are below. The present `PhaseDriver` and `SealProtocol` are not simulated, since those steps delete them.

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
Timeouts count only the time in which the loop ran: a pause of the coordinator or the registry revokes nothing. An agent that fails a task gets none for one lease timeout, doubling up to 64. Without that,
one broken disk used up all six attempts of an item, since its agent was always the emptiest.

### Orders are whole states

Each step sends each agent all its tasks with their goals, numbered by epoch and sequence. There is no command to lose or repeat, and a task that is absent is stopped. The cost is a request for each agent every 250 ms.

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

The team with the fewest slots goes next. Between equal teams an idle cell wins, or each item would start a new cell. Main work reserves whole machines: their cells end their items and drain, and the machines
return to the cells when the main work is reported, not at its seal. Reservations are in memory, since losing one only delays.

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

Not simulated: a restored registry, the installation of builds, logs, and a judge that ends its coordinator.

## Migration

Each step can be released by itself.

| Step | Classes | Change |
|---|---|---|
| 1. Streams of a task | `RunDescription`, `GatewayConfig`, `WitnessClient` | A task's streams use the run id `RUN-tN`, with the member index as the agent, so the witness's format stays. `listStreams` moves to the task's record. `PeerSync` and `EvidenceMonitor` must first cost nothing for a closed stream |
| 2. A bundle of tasks | `Bundle`, `BundleWriter`, `EvidenceExporter`, `BundleStore`, `RunVerifier` | One directory for each task, and an index of their records. A format-5 bundle reads as one task |
| 3. Judge a task | `Judge`, `RunHistory`, `ResultTable`, `CoverageChecker` | `judgeTask` returns results and mergeable rows. A lost task is cut at the last point where all its streams are complete: the survivors of a lost member repeat steps with no loss on record. The merge derives the plan from the traces again, since a report is no evidence. Delete `CellAgentFindings`, `isDropped` and `ConfirmedSeals` |
| 4. `TaskDeployment` | `RunSession`, `PhaseQueue`, `PhaseRunner`, `Experiments`, `CellPool`, `QuietTracker` | Split the session into a main and a cell deployment. They keep the drain deadline, and `QuietTracker` counts its restarts. Each needs a gateway; measure its threads, and share event loops if necessary. `CellCapacity` becomes `AgentCapacity` |
| 5. Items | `ExperimentScheduler`, `ExperimentSelector`, `JobQueue` | Planning becomes a pure function to items, whose content is an immutable document named by its id. The retry rules become `needsRetry`. Delete `RemoteScheduler` and `JobSource` |
| 6. `TaskPorts` | `RegistrySession`, `AgentServer`, `HttpAgentClient`, `SharedJudge`, `CrashCounter` | Documents `task/RUN/N`, one sync endpoint, `recoverStream`, and the judge's limits for each task. An agent fetches the run's description and build when it first sees a task. Logs are collected before a task is stopped |
| 7. Switch | `LocalRun`, `RunScheduler`, `RunWorker`, `RunExecution`, `NodeMonitor`, `QueueForecast` | One loop for each epoch. `RunExecution` keeps the publication, the signature and the report, and the stored outcome becomes `publishVerdict`. Delete `PhaseDriver`, `SealProtocol`, `RunSealer`, `CellAgents`, `AgentGroup`, `OutageDetector`, `RunTable`, `AgentPool` and `FairQueue` |
| 8. Resume | `LocalRun`, `OutputDirectories` | Keep `lab/`, and acquire the next epoch. The restarted agents lose only their unsealed tasks |

Open before step 7:

- After a restore, the registry would reuse task numbers. The receipts must cover them, as they do the start of a run today.
- Main work names only a number of machines. It needs hosts and memory for each, and a place for its services.
- On one machine, cells would wait for all of the main work. Today they use the time before the load, so the reservation should begin with the load.
- The whole window of a cancelled task is awaited. Today `outageTimeout` limits it.
- Items are queued in the order of the plan. `JobQueue` starts the longest kinds first.
