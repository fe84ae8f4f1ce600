# Faults of single members

## Problem

All services crashed together, and no fault touched a link between them. So no run ever failed over. `unreplicated-completion` and `checkpoint-from-replica-fast-resync` passed,
although both repeat completed steps in production (B15). A member's exit by itself counted as an outage for every host, so a follower's could explain any repeat.

## Who served the owner

| Option | Why not |
|---|---|
| Ask the member for its role | The harness would know the engine |
| Any member to which the host has a connection | Hosts keep connections to followers and monitors, whose crash would excuse everything |
| Any member at which a request failed or waited | A driver reconnects to a dead follower, and each refusal is a failed request. Noise would make a pass |
| The member's link carried any workflow's id | In a sharded store every member serves every host |
| **It carried this workflow's id, for this host** | Chosen. One record for each host, member and workflow, and two longs in the judge |

Two cases needed more, or engines with two plain services that passed before would have been blocked.

- A database behind a server never talks to a host. It serves if another *service* sends it the id on a connection that the sender opened. A replica dials its primary and only receives ids, so it does not count.
  A follower that is a service of its own and is dialed by the primary does; that is a limit.
- A service for heartbeats never sees an id. If it is its service's only member, a request that its crash failed proves that it was in use.

The observation is a second observer on the host's connection, and not a field of `WorkflowNamed`: further records of that kind would have moved the claim bounds.

## Where this differs from the design

The design judges held links between all members as a fault of another member, which leaves only doubt. But a quorum store renews no lease during that hold, and its clients time out sooner than a lease,
so a correct engine would be blocked. The hold is now a loss unless the workflow advanced during it, which shows that the store did not wait. A second reading found that a takeover during the hold
must count as such an advance, or a rival that reads leases from a lagging replica passes. Requiring a wait of the owner, as it proposed, would let noise make a pass. This is by reasoning and scripted histories; no quorum store was run for it.

## Wrong guesses

- **An isolated primary is a hold for all that it served.** An asynchronous one completes the workflow in milliseconds. The hold would then have excused the successor's late start, and turned a `fail` into `blocked`.
  An isolation in whose first lease the workflow completed now excuses nothing.
- **A stale primary is convicted by the completion.** Both variants were `blocked`. The repeating host had named the workflow before its completion, in the harness's own status request, so it might only have been slow.
  Of three hosts, only the one that neither owned nor reported the workflow is convicted. Dating the claim from the first message of the stale member would misjudge a load-balanced cluster.
  Two experiments now restart every host when the member returns, and a new process cannot have claimed earlier. Both variants then failed.
- **A crash excuses until the member is back.** In a load, that covered every later step of a long workflow, on the new primary. It now ends when another member serves that host. The second reading found the same for a pause.
- **Anchoring the load's faults at 35 to 80% puts them under load.** A load of 500 effects ended 2 s after the first. The load now waits halfway between two anchors until the earlier fault is healed.
- **A failover at 80% costs only the steps in flight.** It leaves a stale pool in every host, and its anchor was a long workflow, which the load starts early. In a short load, 95% of the synthetic
  duplicates then gave `blocked`. It is now at 98%, on a short workflow.
- **The standby's faults can come in any order.** Its crash came 1 s before the primary's, so it had not resynchronized, and the load had an outage and no failover. That crash now comes first.
- **`sessionTimeout` covers a held member.** The correct `session-lock` was `blocked`, with the advice to declare a timeout that its hosts do not have. A hold of the serving member for `takeoverTimeout` now ends the session by itself.
- **`recoveryDeadline` bounds a failover.** Sentinel's default is 30 s, so a manifest with 10 s would pass without one. One experiment keeps the member down for a minute, unless another serves before that.
- **The example of `init --replicated` was correct.** It read a workflow's status without `WAIT`. That was found by reading, before its first run.

## `checkpoint-from-replica` under the filter `crash the services`

It passed again here: 145 experiments, 75 explained repeats. Its own log shows the defect three times, and the verdict has no finding, so no repeated step was settled.
A conviction needs the checkpoint of step 0, a lease of health, a crash and an expired lease, all within the 5 s in which Redis resynchronizes. The one sequence that has those parts
holds two gates past a lease first, and takes over about 10 s after the crash. 0.4.0 hit the window only across two experiments, by chance. So the judge was right on its evidence, and the enumeration had a gap.
Shortening that sequence would tune it to one store's delay. A new sequence crashes the services and then holds the links between members, which keeps any replica stale for as long as the takeover needs.

## Cells after a failover

| Option | Cost |
|---|---|
| A new cell for every member experiment | About 70 cells for Sentinel |
| Reuse a cell once its links are the same up to the members' names | A store that limits its failovers would pass the later experiments without one |
| **Retire a cell if a further member serves, or a link stays closed** | Chosen |

On Sentinel this retired 34 cells. The Sentinels' logs show `+switch-master` in 33 of them, and in no other cell. On `pushing-server`, which has no failover, it retired 49, since its members share the work and close idle connections. So the verdict calls them possible failovers. Before cells sealed by themselves, 45 idle BullMQ cells took three cores, and the last experiments ran one at a time.
A crash of all services can cause a failover too, so it gets the same check.

A cell repeats its own erased faults before it seals, and one that had failed over did not. The correct `replicated` was `runner_blocked` for it. Repeating them there is not enough: a message such as `WAIT`
may not occur on the promoted member. So the faults of members have their own kind of cell. An ordinary cell that fails over after a crash of the services still repeats its own.
The first version exempted the faults of members from the survived faults, which traded coverage. Now each single one ends its cell once it has landed, so nothing can erase it. That is the first option after all,
but for the sequences and the faults with a settled step, which still share cells until a failover.

## The variants

The reference store is not replicated, and stays so. `ReplicatedStore` puts two copies behind statement replication. The backup replays with a lease of zero, and the primary sends only the claims that it granted,
so both reach the same epochs. Its first version exited on promotion, because closing the store ended its last non-daemon thread.

## Measured

Each row is one run with seed 1 on five cores of a busy machine.
"Members" is `thorough` with the filter `member`, and a load of 500 effects where it says "short". The rows come from several commits.

| Engine | Profile | Outcome | Harness time |
|---|---|---|---|
| `unreplicated-completion`; its base | Members, short | `fail`; `pass` | 88 s; 259 s on 10 cells |
| `checkpoint-from-replica-fast-resync` | Members, short | `fail` | 72 s |
| `checkpoint-from-replica`; its base | Members, short | `fail`; `pass` | 235 s on 8 cells; 236 s on 10 |
| `checkpoint-from-replica` | The filter `crash the services`, short | `fail` | 149 s |
| BullMQ on Sentinel | Members, short | `fail` | 595 s, before cells sealed by themselves |
| `replicated`; `session-lock`; `locking-claim` | Members; the last short | `pass` | 263 s; 131 s; 145 s |
| `init --replicated` | All of `thorough` | `pass`, with 614 required experiments | 592 s |

The load's faults cost detection power, mostly for the workflows in flight. So the share depends on the load's length. These are the concurrent synthetic duplicates, with 8 hosts:

| Engine | Effects | Would fail | Block | Pass |
|---|---|---|---|---|
| `unreplicated-completion-base` | 500 | 5% | 67% | 28% |
| `replicated` | 4,000 | 81% | 8% | 12% |
| `init --replicated` | 4,000 | 51% | 49% | 0.3% |
| `init --replicated` | 80,000 | 90% | 9% | 1.0% |
| `unreplicated-completion-base` | 80,000 | 37% | 57% | 6.2% |
| The same, without the crash of its unreplicated standby, which left every pool stale | 80,000 | 86% | 9% | 4.7% |
| The same, once a failed request excuses nothing after a replacement serves its host | 80,000 | 89% | 10% | 0.7% |

The loads of 80,000 effects have about as many workflows in flight for each step as `certification`, which permits 5% to pass. No certification of a replicated engine was run.

## A crash right after the completion

The replay of `replicated-asynchronously` was `blocked` in 2 of 15 runs on busy cores. The member crashed 10 ms after the workflow's completion, and closed an idle connection of the owner.
A close can precede its record by a tenth of the stall threshold, and the held links can cause one, so the judge dated a stale pool before the completion.

| Option | Assessment |
|---|---|
| Date such a close by the crash alone | A stricter judge, on a guess: a primary that loses its replicas does close connections |
| **Crash a quarter of the stall threshold after the completion** | Chosen. The links stay held, so nothing more is replicated, and the records prove the order |
