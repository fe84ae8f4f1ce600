# Stored runs cost nothing while idle

**Problem.** Every 500 ms each witness encoded its whole inventory for both peers, on the event loop that serves appends. And every 30 s the coordinator opened TLS connections to each
witness for each stored run. An independent test of 0.4.0 found a witness blocked 61% of the time at 33,000 streams, and an idle coordinator at 1.85 cores with 1,189 runs.

## Between replicas

| Option | Result |
|---|---|
| Encode the inventory on another thread | Rejected: the cost stays, and 64 MiB, the largest frame, holds only some hundred thousand streams |
| Leave complete streams out | Rejected: they are what an empty or corrupt disk must get back |
| Compare a digest for each run | Rejected: still linear in the runs, and it needs a second exchange to find the difference |
| List the streams that changed since a cursor, 500 at a time | Chosen (`ChangeLog`). The cursor names the process, so any restart lists everything again |

The full inventory had hidden three jobs, which now need code of their own. A replica that finds a stream corrupt asks for it by name, since the peer's copy has not changed. A fence that the disk refused is retried from
the peer's remembered state. And nothing counts as caught up until a listing has reached its end, at which point it equals the peer's inventory at one time, as the proof for votes requires.
`StoredStreamsTest` has one test for each, and `WitnessSimulationTest` passed 3,000 seeds.

The first scrub waited for a timer of at least 1 ms after each stream. Several small reads now share one timer, and the scrub lists one run at a time.

## In the coordinator

One set of connections for a whole check would have removed most of the cost, but the check would still describe every stream twice a minute. A replica's description comes from memory, and shrinks only
by a deletion or by corruption. So each replica lists the runs for which that happened, and the coordinator checks only those again (`IntactRuns`). A restart or the silence of any replica puts all runs in doubt, once.

## Figures

`benchmarks/lab/stored_runs.py`: 2,000 finished runs, linked up to 72,000 streams, on one shard with TLS. All five daemons and the load shared 3 cores of a machine whose load average was 40 to 80, so the
rate was 10,000 effects a second, not 30,000. The two changes were not measured apart, but the first acts only in the witness and the second mostly in the coordinator.

| | 0.4.0, stored runs | Now, stored runs | Now, empty lab |
|---|---|---|---|
| Until every witness is `current` | Not within 90 s | 52 s, 60 s | 8 s, 10 s |
| Effects a second | 4,859 | 10,000 | 10,006, 10,013 |
| Ack p50 | 24.9 s | 1.6 ms | 4.1 ms, 15.2 ms |
| Ack p99 | 37.4 s | 10.0 ms | 33.9 ms, 57.6 ms |
| Idle cores: coordinator, one witness | Not measured | 0.043, 0.050 | Not measured |
| The request of `lab recover` | Not measured | 0.53 s | Not measured |

Each number is one run. The lab with stored runs is not really faster than the empty one: its JVMs had 40 s more to warm up, and the other load varied. So these runs show that the collapse is gone, but
cannot confirm the target of a p99 within 20% of an empty lab's. That needs three alternating runs on a quiet machine.

## A restart

With 528,000 streams in 1.6 million files, a witness [needed four minutes](where-the-time-goes.md#stored-runs) to become current. Two things take that time. Until it has loaded its inventory it cannot vote,
so the shard has no spare replica. Then the first scrub reads every stream, for at least 82 s at its pace, but the replica votes meanwhile.

| Option | Result |
|---|---|
| Pack a finished run into one file | Not built. It is the only way to fewer files, but the witness does not know which tasks form a run, and repair in place, deletion and old disks would all need a second format |
| A stored index of the complete streams | Not built. It could claim a stream that a partial restore has truncated, and would save only the remaining 9 s |
| List the directory once instead of four times, unsorted; read 4 KiB of a stream instead of 1 MiB; load 16 streams at once | Chosen. The format is unchanged, so the disks of all releases open as before |
| A faster first scrub | Not tried. With a year's 1 TB, its 100 MiB/s take three hours whatever the number of files |

Reading the code showed a second cost: the deletion of each task listed the whole directory. It now deletes the files of the streams that the replica knows.

A throwaway driver called `StreamFiles` on 2,000 streams of 200 kB with 263 hard links each. Old and new alternated on 4 busy cores, with a warm page cache, so a start after a reboot is slower.
The three changes to the start were not measured apart, and the time until `current` was not measured again.

| | Old | New |
|---|---|---|
| Loading the inventory | 48.2 s, 40.9 s | 10.2 s, 7.9 s |
| Deleting one of a run's 264 tasks | 4.4 s, 3.6 s | 12 ms, 9 ms |

## What still grows

Start-up opens every stream, each stream has an object on the heap and two files in one directory, and later scrubs read 5 streams a second. A hundred times as many streams will need a finished run packed into one file.
