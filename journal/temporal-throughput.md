# Why Temporal's load is slow

## Problem

The adapter completed about 23 steps a second, so the 2,000,000 effects of a certification would take a day.

## The cause

The only Temporal server on conda-forge, Debian, Maven or npm that keeps its state is the development server in `temporalio-cli`. Its source fixes one history shard, and one connection to SQLite.
It has no option for either, or for another database.

The figures are from a closed loop of 32 workflows of 20 steps, on three hosts and a stub gateway, for 10 s after 6 s of warm-up. It had four exclusive cores of a busy machine, on which an `fsync` took 0.8 ms.
The server's own metrics give these counts for each step:

| Operation | Count | Mean, with its wait for the connection |
|---|---|---|
| Update of the workflow: a workflow task and an activity, each started and completed | 4.1 | 2.9 ms |
| Read of the cluster's metadata | 1.25 | 1.5 ms |
| Read of the history | 1.05 | 0.8 ms |
| Write of a task that found no poller | 0.34 | 3.1 ms |

The shard's updates run one at a time, so **4.1 × 2.9 ms bound that server to 84 steps a second**, and it made 72. It used 1.6 to 1.7 cores in every configuration, and its metrics showed no refusals by a rate limit.
**The 23 were the same bound on an overloaded machine:** at a load average of 89, an update took 8.7 ms, and the loop made 26.

## Settings

| Setting | Steps a second | Kept |
|---|---|---|
| As before | 90, 130, 93 | |
| No read of the search attributes for each step, as on a production server | 95, 91, 121 | Yes. It removes the second row above, but its gain is within the noise |
| Also `GOGC=400`, and SQLite with exclusive locking, a cache of 64 MiB and temporary tables in memory | 102, 123, 99 | No |

Those runs alternated. An earlier series of single runs, at 72 without any change, gave 75 with eight concurrent writes for the shard. With the pragmas too it gave 97, and then 81 without the transition history, 92 with eager activities
and 60 with ten times the rate of queue reads. None stands out from the noise, so **the guesses about rate limits, the garbage collector and the caches were wrong**. Eager activities would also bypass the poll that is under test.

## Several servers

`sharded.yaml` starts one independent server for every 25 hosts, so eight for a certification and one in a cell. A workflow's id selects its server, and each host works for one. Every claim is still Temporal's.
More servers would need too many descriptors: each host has three connections to each. It also keeps 2,000 polls a second, of 200 hosts, away from one server.

With three hosts and 48 workflows in the loop, on eight cores and alternating, one server made 117, 103 and 94 steps a second, and three made 293, 126 and 284. The cause of the 126 was not found.

`quick` passed with one server, and with two for its eight hosts. Both loads made 44 effects a second, since the hosts, the harness and the servers shared four cores.
By calculation, eight servers at 90 steps a second take 46 minutes for the load of a certification, and one takes 6 hours. **No run of that size was made.**

## Not built

| Option | Why not |
|---|---|
| The full server on PostgreSQL, with many shards | None of those registries has it |
| Maven's test server | It keeps nothing on disk |
| `synchronous=normal` | A loss of power would undo confirmed steps |
| The default long poll of 60 s, with a client's deadline for dispatches | It would save the idle polls, but a paused host's polls would take tasks for a minute |
