# Judging a run of tasks

**Problem.** The judge took one set of streams with fixed agents. An agent without hosts could be dropped, under rules of its own; any other loss voided the run. With [tasks](tasks.md), any deployment can be lost, and the verdict must still
keep each proven violation and invent none.

## A task is recorded like a small run

| Option | Why not |
|---|---|
| Number every member of every task as an agent of the run, so that record ids stay unique | The gateway, the canaries and the placement of host groups all count agents from 0. A second main task would need a mapping in each |
| A whole bundle for each task, with its own index | The schedule has 0.8 MB under `certification`, and the evidence digest would no longer be that of one file |
| The run id `RUN-tN`, a directory of streams for each task, and one index | Chosen. The witness, the gateway and the stream format did not change |

The cost is that a record id is unique only within its task. A finding names its task, or its cell, which has the task's number. The three findings that compare attempts of several cells cite ids without a task.

**Wrong guess.** A task was first allowed several cells, numbered `index * 100,000 + task`. Task numbers jump by that much at a takeover, and no task needed a second cell.

## No record names an item

An item's id is that of its experiment, so the judge finds it among the cell's attempts. The result only steers the scheduling; the verdict derives its coverage again from all tasks.

The plan was to enumerate the experiments from the traces once more in the judge. Then each change of the planner would change the verdict of stored evidence. Instead a cell records what its trace gives, only sealed cells bind the run,
and the judge still checks that each point of the plain trace has a fault.

## What counts in a lost task

Cutting the records at the last complete point is not enough. Stalls, holds and late acks are recorded when they end, so a prefix can show a repeat without its excuse. The judge therefore reads all the records, and
counts a refutable finding only if each excuse that could have begun before it has ended within the complete prefix of every member. For a cell that was already the rule for dropped agents. For the main deployment it is new.

| Evidence | Cuts | Findings that counted | That the whole evidence refutes |
|---|---|---|---|
| 1,500 simulated histories, each agent cut at a random record, with gaps | 4,500 | 91 repeated effects, 37 unjustified and 9 undetermined repeats, 1 premature completion | 0 |
| A real pass of `reference:effectively-once` on two agents, 42 explained repeats | 480 of cells, 120 of the main task | 0. Two cuts listed an undecided repeat | 0 |
| A real failure of `reference:effectively-once-unchecked-completion`, with 281 findings | 90 of the main task, in its last third | An unjustified repeat in 38 of the 54 cuts that had a repeat | Not compared |
| The same | 360 of cells | One in 50 of the 199 cuts that had a repeat | Not compared |

At first any wait of a possible executor for a service kept a repeat undecided, since it could be a long poll. No cut of that main task then kept a violation, and 12 of its cells did. The controls classify most requests, so now only the others do.

It still errs toward listing. A repeat is undecided if an idle host sent no later effect, if a host waited for a request that no control has classified, or if the same step ran once more after the cut. The next attempt then has to show the defect again.

An undetermined repeat with complete records counts too, or losing an agent would be a way to retry it. A stream that the witness cannot supply blocks the run whatever follows, since it could hold an acknowledged duplicate.

A host also fails to start when the member with its services is killed. So a failed start is the engine's only if every other member has a clock marker after it.

## Sealed tasks that run again

A pause of an agent that is shorter than its task's lease can still outlast the engine's lease, and gave `runner_blocked`. Repeating every task with a noisy repeat would let noise turn a failure into a pass.
So only a proven pause, in which the process recorded nothing for a whole lease, sets one repeat aside. A task also runs again if the harness cut its window short, or stalled for as long as one of its own waits. Its repeats still count.

A stopped or disturbed cell is discarded only once other cells have repeated all its experiments. Otherwise its findings remain, and say why the run does not pass.

## Judging as tasks arrive

**Wrong guess.** The main task was taken to be independent of the cells, and every test passed, since the scripted histories had both in one set of streams. But its judge had read three things from the cells' records:
which requests are prompt or long polls, how late an outbox resends, and whether all cells gave a step the same `executionId`. Without the last, an engine with derived ids would have passed. The first two are now `CellTraits`.
A main task is judged with those that are known when it seals, and again at the end if they have changed. The third is checked when the tasks are merged.

A main task fills the rows that need no cell, and keeps its checkers. The recovery rows wait for the scenarios' tallies. Cells are judged without the lock that serializes large judgments, since many seal at once and each uses one core.
The judgments are kept in memory only: a successor exports and judges again, which `verify` must be able to do anyway.
