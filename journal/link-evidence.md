# Facts from the links

## Problem

The judge inferred losses from timing, so a slow health endpoint or a long poll excused every repeat. Treating timing as doubt removes
those wrong passes, and blocks the runs instead. Only more evidence can decide them.

## What each record gains

Five `quick` bundles from a busy machine were judged again with one type of record removed.

| Record | Without it | Cost |
|---|---|---|
| `RequestsProfiled` | An engine with no heartbeat and a long poll is `blocked` instead of `fail`. Its concurrent synthetic duplicates fail 4% of the time instead of 90% | No time: it uses two holds that the scenarios already had |
| `ConnectionClosed` | A correct engine whose store closes connections **fails** | One record a close |
| `WorkflowNamed` | No outcome changes, and the failing share falls by 0 to 0.8 points | 3 ns a byte, beside 16 µs to forward a message. About two records a workflow with workflow leases |
| Any traffic as liveness | With health checks of 300 ms, 328 `HostStalled` in version 0.2.0, against 8 now, in one run each | One clock read for each read from a link |

The claim bound was expected to gain the most, and gains the least in this measure. The host that submits a workflow, polls its status or ran
it before has named it already. The bound only helps against a host that had never seen the workflow.

## Choices

**Ids are found in bytes, not in frames.** A rolling comparison of the last eight bytes works for unknown protocols and across reads.

**A reply's bound is its request.** The first design used the reply's arrival. But the store grants earlier, and a paused agent reads the reply
after a successor has completed the workflow, which would fail a correct engine. A status read can also name a workflow while an older claim
is pending, so a later message may lower the bound.

**No new control workflow.** A hold in the controls sees a heartbeat only if it lasts for most of a lease, which may be 5 minutes. The slow step and
the rival restart already hold an unfaulted owner for that long. A single prompt answer proves nothing, because a long poll is answered at once when there is work.

**Orderly closes.** An HTTP/1.0 store closes after every reply, and must not excuse every step. Ignoring any close within 100 ms of a reply also
ignored a lock's session that was killed under load. Framed protocols now say whether the close was announced, and the time rule is left for the others.

**Overlapping health checks.** With one check at a time, the gap between responses is at least the endpoint's latency. A probe of an unknown route
could crash a host that follows the contract, and a status probe adds store traffic to traces. Process state from `/proc` misses a blocked event
loop. So checks overlap, as far as the fastest response so far requires.
