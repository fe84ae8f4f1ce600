# Adapters for db-scheduler and Quartz

Both engines poll a table, and neither has "claim this step now". The contract needs that for races, and an adapter that
wrote its own claim would certify itself. All figures are from single runs on a 32-core machine that other work shared
(5 to 10 cores when sampled), so they show direction only.

## Dispatch as a narrowed poll

A dispatch runs the engine's own poll on the dispatch's thread, over the claim link, with the candidates narrowed to one
step. The periodic poll is narrowed the other way, so that it skips steps that await a dispatch.

- **db-scheduler** takes an extra condition through its `JdbcCustomization`. Single-statement lock-and-fetch has no such
  hook, so the adapter uses the transactional form. Races and the load then exercise the same claim code.
- **Quartz** could have run dispatches on its scheduler thread. This was rejected without a trial: that thread can be
  waiting for the cluster lock that another racer holds, and would time out of the proof.
- **A wrong guess:** steps that await a dispatch first had a fire time in 2100. Recovery triggers inherit the scheduled
  time, so each crash scenario waited out its 30 s. A fire time in 2000, below a lower bound, works because Quartz
  exempts recovery triggers from that bound.
- Refiring a Quartz job that had failed to schedule its successor would send the effect again. That repeat would be the
  adapter's, so the job retries only the scheduling.

## What the engines showed about the harness

**Staggered races counted the wrong replies.** Quartz's duplicate needs a follower held after it has read the trigger
row, its second query. In the first run, only one of the two races that hold the second reply gave the duplicate.
HikariCP checks a connection that has been idle for 500 ms, and that reply uses up an ordinal; this cause was inferred,
not traced on the wire. Disabling the check
would have hidden the weakness from us and left it for every engine team. Followers are now held at exchanges that name
the step, and both races that hold the second reply gave the duplicate on each of seeds 1 to 5. A claim whose stale read
is its third such exchange would still be missed by the staggered races.

**Status polls overloaded a slow engine.** With 3,200 workflows in flight, each polled twice a second, the threads that
serve HTTP used about half of the hosts' CPU time. Polls of load workflows now back off with the workflow's age.

## Quartz recovered a healthy node

One run of a seed that usually passes was `blocked`, and rightly. Two nodes were partitioned for 11 s at the start of the load. Each of their
sessions that waited for the cluster lock could take it in turn and hold it for the idle timeout of 3 s, and no step completed until the partition healed.
A third node, which no fault had touched, missed its check-ins, and Quartz ran its job again. That job had also waited 11 s
before its effect, with only a plain read to do, so submissions waiting for the lock must have filled the node's pool of 8.

| Option | Result |
|---|---|
| A larger pool | Not tried. Submissions have no bound, and more waiting sessions block the cluster for longer |
| `lock_timeout` | Not tried. Quartz rolls back and sleeps for 1 s after it, in lockstep races too |
| One connection for transactions that take the lock, and another pool for the check-in (chosen) | A faulty node has one waiting session instead of up to 8 |

The second pool had a cost of its own. After an outage of 30 s, HikariCP's backoff reconnects each pool at another time within 5 s. A node
claimed a step through one pool while its check-in still waited for the other, and another node recovered it. The step ran twice in 2 of 8
replays, which were rightly `blocked`. A claim now waits until the check-in's pool has a connection, and 18 of 18 replays had no repeat. Quartz itself
can still claim before its first check-in after an outage, so the window is smaller and not closed.

## db-scheduler at 200 hosts

Each row includes the changes above it.

| Configuration | Effects/s | Observation |
|---|---|---|
| 20 workers on 4 connections, a poll after each step, 5 s lease | 1,000 to 3,000 | `blocked`: 1 of 308 repeats was undetermined. The engine's log shows that lease expiring with no heartbeat, so the judge was right |
| 5 workers on 8 connections, 10 s lease | About 900, stopped after 40 s | Hosts used 13.4 cores, PostgreSQL 5.2 |
| Status polls back off | About 1,400 | Hosts used 5.8 cores, PostgreSQL 11.5. Up to 363 updates waited for row locks, and an average scan of the queue's index read 2,700 entries |
| No poll after each step; 100 periodic polls/s in all, of up to 50 rows | About 4,300 | Hosts used 9.6 cores, PostgreSQL 6.2 |

Polling at once after each step looked like the fast choice, and was the largest cost. Quartz ran at 20 to 60 effects/s
on 8 hosts, because every step takes its one cluster lock three or four times.

The second row changed the pool, which was the cause, and also doubled the lease. The lease is now 5 s again, with a
`recoveryDeadline` of 20 s. Both polling strategies pass `quick` with it on seeds 1 to 5, run all at once at a load average
of about 110. The full size has not been repeated.

A picked execution gets no heartbeat while it waits for a worker. With 50 rows a poll on 8 hosts, and agents that stalled for
seconds, the engine's log shows such executions being revived, and 33 repeats were undetermined. The batch now follows the
polling interval: 10 rows at 8 hosts, and still 50 at 200.
