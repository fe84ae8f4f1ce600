# Matching repeats to lost executions

The rules below took noise for proof of a loss. [Only facts explain a repeat](facts-and-noise.md) replaces them, and keeps the search.

## Problem

The [first classifier](repeat-classification.md) asked whether any fault overlapped a step's window, and gave each fault a capacity. Nine
broken engines modelled on public bug reports were run against it: none failed, seven passed, and one of those reran 20 completed
workflows. A correct engine on a slow store failed on 3 of 4 seeds. Ten short histories showed the same from the other side:

| Why it was wrong | History |
|---|---|
| The window never closed | The services went down 5 s after the workflow completed, and that excused a rerun |
| A cause could follow the repeat, or touch only the repeat | B repeats A, and B's own crash or stop excuses it |
| Causes were pooled | A and the services crash together, which gives capacity for two successors of one execution |
| Any lease fault counted, however short | A pause of 1 ms |
| A held gate counted as a stall | An engine without heartbeats loses a healthy owner's step |
| An unconfirmed fault made a failure undetermined | |
| The store's latency was invisible | Every late repeat without a fault was undetermined, and an early one under a workflow lease failed |

## Options

| Option | Result |
|---|---|
| Add a condition for each history | Rejected unbuilt. The old rule was already eleven such patches, and each new engine had needed another |
| Bipartite matching of repeats to losses | Accepts two successors of one execution that had two losses, and cannot express that a successor's claim follows its predecessor's loss |
| A chain in the order of first records | Fails a paused owner that delivers after its successor, which Temporal does |
| A search over orders that carries the earliest claim forward (chosen) | Decides all ten histories. It is exponential only when many executions have losses; a chain of 100 takes 100 tries |

Carrying the claim time forward replaces capacities. A long partition explains one more repeat for each `ackTimeout` because each new
timeout has to start after the last one, not because a formula says so. Only instantaneous losses need a "used" mark.

Each kind of loss is one class. The same search runs under two certainties, so all doubt is in one table (`docs/losses.md`).

## Decisions inside the model

- **Whose clock.** Projecting every record onto one agent adds the round-trip uncertainty even between two records of one remote agent,
  and a crash 1 ms after an attempt is then unprovable. Each ownership is on its executor's own clock, and only the bounds cross agents.
- **Half a lease.** The contract bounds a takeover from the claim, not from the cut-off: db-scheduler declares 5 s and can take over 4 s
  after the last heartbeat that it could have sent. So the interruption must only fill half of a lease, and a quarter is doubt. Both shares are
  judgments, not measurements.
- **Long polls.** A host with a long poll always has a request waiting, which would excuse everything. Learning the shapes in the control
  phase fails, because that phase can be shorter than one poll. The quiet window is fault-free, idle and at least 5 s long, and the judge
  already has it.
- **Pools and pipelines.** The proxy cannot see a wait for a pooled connection, or the depth of an unframed pipeline. The harness's own status
  requests can. They count only as doubt, since otherwise a slow status endpoint would buy excuses.
- **Aged leases against displaced owners.** A Quartz node that resumes and claims under an expired node lease is correct. An owner that resumes,
  ignores the conflict and runs the next steps is not. Both show a long pause just before the execution. Forbidding claims inside a pause fails
  Temporal, whose pending poll takes a task while the worker is stopped. What separates them is that the displaced owner sent the
  dependency itself after its successor had begun the step, so that bounds the aged lease and nothing else.
- **A stop and its exit** are two losses. An exit is recorded late, so it is dated back by the stall threshold, but never before the host's
  own attempt. Without that limit a draining host that sends and exits 10 ms later would be excused by its exit.

## Wrong guesses

- An aged lease was first allowed to explain a repeat at any later time. On the first real run an engine without heartbeats passed: its slow
  step began 25 ms after a partition of the same host, and was repeated 4.1 s later. The takeover must now follow within a lease, and each pair
  of hosts runs its pauses and partitions last.
- A host's unrelated lost reply explained one of two successors of a crashed owner: the host was taken to have claimed first, and then to have
  idled for 1.2 s. An execution must now show within half a lease of healthy time after its loss.
- A claim inside a recorded pause was taken to be impossible. A pause is recorded 38 ms before it is confirmed, and in that time a correct
  owner on a slow store sent five steps and so claimed their successors. That blocked one run.
- Waits on the claim link counted toward a lease. Quartz's racers wait about 260 ms for each other's locks in every race, which filled a
  quarter of its 7.5 s lease and left 6 of its 10 doubled races undetermined.
- A slow outbox was expected only of a host that had sent the previous step. A first step has none, so the correct `effectively-once-local-outbox`
  was blocked on 3 of 10 seeds. The host that was given the workflow now counts too.
- Two recorded claims that both won just after a long outage passed as an aged lease. Denying an aged lease to every claim after the
  interruption would block the Quartz node that resumes and wins a step, so only claims that overlapped lose that proof.
- The variant that reruns one completed step passed four full-size runs that had 8 cores each, and was blocked in a fifth. Their agents were
  stalled almost throughout, so every host had an aged lease, and the same stalls excused the 3 s by which the rerun followed the completion. A
  host that passes its health checks is running, so only its own stalls, its faults and long waits now cover that time. Two of the four are
  now blocked. The other two still pass: no health check of the hosts concerned succeeded for 5 to 9 s around the repeat, so the records
  cannot tell them from starved owners. Refusing such stalls as losses would block correct engines on any busy machine, and was not done.
- The same variant was blocked in 2 of 20 quick runs. The two searches let doubts compound: short waits made a loss possible, and a slow start made the
  time possible. Restricting only aged leases changed nothing, because the search then took the other order. A third search now separates the two
  doubts, and a match that needs both is no match.
- Any late ack counted as a failed attempt, although with an `ackTimeout` of 30 s an ack that is 1 s late is recorded too.
- A saved delivery was first allowed to precede its dependency for any restarted host, which made every repeat by such a host undetermined in
  workflows that were alive at its crash. It now needs that host to have been late with the dependency too.
