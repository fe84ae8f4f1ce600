# Coverage that the records confirm

## Problem

The judge counted a scenario as staged if the agent's `ScenarioEnded` said so. The agent said so for a stop, a lost reply or a
withheld ack that had merely started, and nothing checked a hold's length or that the rival had contended.

The holds were also too short. A slow or draining owner was released after 1.5 times `takeoverTimeout`, which is only a lower
bound of the lease, so an engine without heartbeats kept its step throughout. Without a declared `takeoverTimeout` the rival
did not contend during a fault, so an undeclared takeover never showed.

## Who evaluates

| Option | Outcome |
|---|---|
| Strict rules in the judge, and the agent's own lenient rules for spares | Not built. Wherever they differ, the agent skips a spare that the judge needs, and a correct engine is blocked |
| The same rules written twice | Not built. The agent's in-memory state has no ack anomalies, and two copies drift |
| One evaluation over records, in `evidence`, fed to the agent by a listener on its sequencer | Chosen. The scripts lost all their result tracking. The listener is removed before the load |

One difference remains. A sibling branch may run on another agent, and only the judge sees that. Requiring it locally would
square the chance that placement spoils a try, so an agent of a run with several assumes that the sibling ran.

## What counts

- `Dispatched` is recorded before the request is sent, even to a host that is down. Contention therefore needs the rival's
  `ClaimEntered`. One claim at the start says nothing about a lease that expires later, so a claim must be in progress in the
  second half. A claim that blocks on the owner's lock counts until its result.
- An ack has no record unless it is late or missing, so a prompt one is bounded by the stall threshold. That is enough to
  show that a drain at `effect-stored`, or a stale owner's successor, was released too early.
- A host that exits by itself does not disturb a scenario. An engine may fence itself by exiting, and would be blocked for good.
- An unconfirmed partition, lost reply or withheld ack is not staged. It cannot be forced on an engine that sends nothing, so
  it is `inapplicable` if it was armed for its whole hold with every other condition met. One such run can be chance, so two
  are needed. The price: a host that bypasses the proxy for everything but its claims looks like one that sends nothing.
  `coverage.scenarios` then shows none staged.
- A stop always lands, because a host that ignores SIGTERM is killed.

## Cost

The scenario phase of `reference` under `quick`, seed 1, one run each on a shared 32-core machine:

| Holds | Scenario phase |
|---|---|
| Overrun time | 9.8 s |
| `recoveryDeadline`, pairs assigned in rotation | 17.0 s |
| `recoveryDeadline`, longest first to the pair with the least work | 13.6 s |

The two long holds add 15.5 s of work to four pairs, so about 4 s is the least that they can add. Running other scenarios on a
held owner's pair would save that, but their faults would hit its rival, and a host may have only one executor.

Every pass of version 0.1.0 becomes `blocked` under these rules, unless its overrun time reached `recoveryDeadline` or its
holds ended early for a recorded reason: its slow step was too short.

## What failed

The judge's synthetic passing history first ran its scenarios after the other workflows were submitted. Its service crash
then explained repeats in unrelated tests. The scenarios now end before any other workflow begins.
