# The loss logic as facts, models and a matcher

## Problem

Version 0.4.0 guessed from traffic what each connection held and what each pool did. `bug-closed-session-no-loss.md` records a rule that flipped four times, and `bug-stale-pooled-connection.md` one that flipped twice.
Each fix added a heuristic and a known issue. Two broken engines passed with their duplicates on record, and a stall could turn a close into a proof, which broke the promise about noise.

## Options

| Option | Result |
|---|---|
| A 35-line judge that sorts executions by their grant | It needs the grant's time, which no record has. With the body's start in its place, it failed 60 of 3,489 correct histories. Rejected |
| New timing rules from scratch | Not built. The timing rules for holds, acks and claims had been checked against the simulator's truth, and none of the known issues came from them |
| Keep those rules, and replace everything about connections | Chosen |

## Design

| Package | Job |
|---|---|
| `facts` | Records to `Fact`s. Each kind states its category and whether it is proven or noise, where the order of an enum used to decide that. `Tolerances` has every threshold |
| `model` | `LeaseModel` and `ConnectionModel`, and the rules that both share. `Premises` says what one search assumes |
| `match` | The search over orders, about 100 lines. It imports nothing of the project |

The classifier searches with proven facts, then with all. If only the second search succeeds, it searches once more for each omitted setting, as if that were declared, and names the first that explains the repeat.

- **A close that no fault caused is noise.** No record lists workflows, sessions or locks any more.
- **One flag for each process** replaces the count of stale and replaced connections.
- **A reset before the gate proves no loss of a lease.** If the host had reconnected by its gate entry, only a missed renewal remains possible, which takes a lease.
- **A held request whose reply decides races is the claim,** so the claim is dated from its release.

## Wrong guesses

- The flag first allowed a loss at any time after the earliest claim. On paper that excuses a paused host which goes on to a step that its successor began in the pause, since a store's idle timeout flags every paused host.
  The flag now acts only through a write after the execution's start, or through renewals once the host could have claimed. Holds of single messages do not set it, or every store with a short keep-alive timeout would.
- `session-expiry` first required a connection's end in the hold. That lets a routine close, which is noise, create a pass. The declared time alone decides, and the run tests the declaration.
- The omitted setting was first named whenever it explained the repeat. Seed 55 showed a repeat that a stall of the lab had caused, for which the finding advised `claimsAhead`. The lab's noise now comes first.
- With `claimsAhead: true` the simulator's oracle reported 3 wrong passes in 5,000. The oracle dated every claim from the due time, which that declaration contradicts.

## The old and the new judge

Seeds 1 to 100,000 of the lease simulator have 91,250 steps with a repeat or without an effect. The manifests omit the new settings. The simulator's closes of pending connections became resets by the harness, so that they remain faults.

| Old | New | Steps | Truth | Cause |
|---|---|---|---|---|
| `pass` | `blocked` | 316 | Violation | Nearly all: a reset or a close before the execution began |
| `pass` | `blocked` | 140 | Violation | `stepTimeout` was counted from an early message |
| `pass` | `fail` | 1 | Violation | An abandonment; not analyzed |
| `blocked` | `fail` | 1 | Violation | The old search had been cut short |
| `fail` | `blocked` | 2 | **Permitted** | Seeds 18366 and 86063. In the first, a held renewal of an earlier step ended a workflow's lease |
| `fail` | `blocked` | 2 | Violation | One by the same rule; one not analyzed |
| `pass` | `blocked` | 132 | Permitted | As the second row. In seed 55 the old proof blamed the wrong host, and the true cause was a stall |
| `pass` | `blocked` | 12 | Permitted | Resets before the execution, and single cases that were not analyzed |

The oracle objected to 5 of the old judge's histories, and objects to 2 of the new one's:

| Seed | Objection | State |
|---|---|---|
| 18366, 86063 | A permitted repeat failed | Fixed |
| 93900 | A displaced owner skipped its timer and passed. Only the harness's holds counted as displacing it, and not a slow store | Fixed |
| 68675 | With an outbox, an effect after completion is credited to a crashed process | [Fixed later](lease-simulator.md#two-disputed-seeds) |
| 99779 | Both executions ran before the timer was due, beside a request that waited for a whole lease. The oracle counts that wait as noise, because it dates the step from its due time | Likewise |

On the default 10,000 seeds, 186 violations beside a fault pass, down from 203 at most, and 260 correct engines are blocked, up from 256 at most. Both bounds of `LeaseSimulationTest` moved accordingly.

## Cost

A correct engine under `ownership: connection` whose sessions time out is `blocked` until it declares `sessionTimeout`. One whose store closes connections under no fault stays `blocked`.
The module grew from 11,758 to 12,175 lines, since it has more and smaller files. The deleted guesses were mostly in the proxy.

## Found after the first version

| Found by | Error | Fix |
|---|---|---|
| A variant with a timer | A host that was paused before its step was due passed, if the successor began a lease after the due time. Version 0.4.0 had that rule too | A paused host claims a step that falls due only through a long poll |
| DBOS's traffic | Its proven claim request is also sent in recovery, after another request has claimed. No run failed by it | A held claim counts only if it was released after the step was finished |
| A review | That first fix failed a host that claimed on a signal between a pause's record and its effect | Under doubt, a signal is due a stall threshold earlier |
| | A reconnection turned a reset into a fact that gave the owner no time to reconnect | Only the search for doubts reclassifies the reset |
| | With `claimsAhead: true`, any earlier message proved a claim. The port had dropped a bound | Restored |
| | An expired session excused a step that was claimed after the hold | That is only a doubt |
| | A close in the margin before a peer's exit proved a loss | The margin is excluded |

The comparison above predates these fixes.
