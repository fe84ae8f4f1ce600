# Which request is the claim

## Problem

The harness held a host's claim request for 12 s. A successor completed the workflow, the store forgot the step and granted the late claim, and the host ran
it again. The judge took that host for a displaced owner, and passed the engine. It must know that this request is the claim. Two correct engines have
nearly the same history: one whose granted reply was held, and one whose held request is a read after its claim.

## Options

None but the last was built. The others were rejected by counterexample.

| Option | Counterexample |
|---|---|
| Any shape on a claim link, as 0.4.0 assumed for sessions | A claim is often followed by a read on the same link |
| The first exchange of a lockstep race whose replies differ | Replies to a read differ if they hold a time or a token. With `INSERT ... ON CONFLICT` in a call without a result, and then `SELECT owner`, only the read differs |
| The loser's last request | The same claim |
| Use the races of the main deployment | Its proxy computes no message shapes, a cell is judged alone, and a replay has no races |
| Hold the request, and then the next one | The next one may be a heartbeat, whose hold stops nothing |
| **Hold the reply, and in another race the request** | Chosen |

If a rival wins while the request is held, and cannot while its reply is held, then its arrival at the store decides. No reply has to be parsed.
A cell runs these races once, before its first experiment at a request: two workflows for a single claim, three for a read and a compare-and-set.

Three more conditions keep it sound. A rival that only waits counts in two races, since one wait may be a stall of the store. A holder that went on during the hold
did not need that message. A shape that an executor also sends for other purposes proves nothing, as with one RPC route.

The first version counted any unanswered request at the end of the hold as a wait. With four labs on three cores, a rival's slow first query then looked like a lock, and the search
stopped at the read. A wait now needs one request that spans half of the hold, and no recorded stall. The search goes on if the wait does not recur.

## Real engines

One replay each, on three busy cores. No race added a finding.

| Engine | Races | Time | Proven |
|---|---|---|---|
| db-scheduler | 2 | 0.9 s | Its `SELECT` of due tasks |
| DBOS | 4 | 2.5 s | The `INSERT` of the workflow's status, by two waits |
| Temporal | 5 | 4.6 s | Nothing: the loser's long poll outlasts the race, and every poll has that shape |

## Limits

The races see only fault-free workflows. If recovery alone sends the proven shape after another request has claimed, its hold is dated as a claim, and a displaced owner could fail.
DBOS does send its `INSERT` in recovery. Two replays that crashed the owner and held that request for 20 s passed, since no other host takes the workflow over.

An unproven claim is judged as before, so the defect can still pass if the claim shares its shape, names the step only by its token, pipelines a further request,
or is a poll whose request names nothing.

## A race needs a name

Racers whose requests did not name the step were aligned by request sizes, and a pool check of the claim's size hid a read-then-write claim. Sizes are gone, and such a race does not count.

The first version required every racer's own exchange to name the step. Reading the adapters showed that this excludes pg-boss, and any queue whose claim
is a poll: only the winner's reply has the id. A loser therefore counts if it sent the shape that gave another racer the step. The winner's reply stays held meanwhile,
so a loser that could still have read the step would have named it too.
