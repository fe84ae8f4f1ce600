# Process groups

## Problem

A fault must reach every process of a host or service without root, and no exit of the harness may leave one behind.
Signalling the process group is not enough: PostgreSQL's children each start a session.

## Decision

Members are found in /proc: the leader, orphans that carry the group's environment marker, and transitively their
children and session members. Parent links alone miss daemons, and the marker alone misses programs that overwrite their
environment. Members are stopped before they are killed, so that none is orphaned between the scan and the signal. In a
trial with PostgreSQL 15, all six children were stopped by a pause and gone after a kill.

Not built: cgroups need delegation or root, and a parent-death signal reaches direct children only. A shutdown hook
does not run after SIGKILL, so one shell process for each JVM holds a pipe and repeats the scan at end of file.

A process that both clears its environment and is orphaned outside the session escapes.

## Graceful stops through wrappers

SIGTERM used to go to every member, and the leader's exit killed the rest. Behind a `#!/bin/sh` script without `exec` the
shell died first, so each stop became a crash and `unfenced-drain` passed on 3 of 3 seeds.

| Option | Why not |
|---|---|
| Signal all members and wait for all | A parent that forwards gives its workers a second SIGTERM, which many take as "quit now". A worker or a `tee` without a handler dies in mid-drain |
| Signal the leader only, as Docker does | A wrapper dies or defers its trap, and the engine never hears of the stop |
| Signal the topmost processes with a handler | The sandbox's own shell has a trap and does not forward, like any `trap ...; engine` |
| Hold the workers with SIGSTOP, so that a forwarded signal merges with ours | It needs a guess of how soon a parent forwards, and some forward only after their own drain |
| Chosen: the topmost handlers that are not shells, then what remains after each exit | |

The handlers are in `/proc/PID/stat`, and a shell is known by its first argument. `TerminationTest` has 14 process trees. Two
cases remain: a parent other than a shell that forwards and exits without waiting causes a second SIGTERM, and one that
handles the signal but neither forwards nor exits is killed at the deadline, as it would be in production.

Two of those trees failed at first, because the engine died on its next write. When the leader exits, the JDK closes the
output pipe. It does so under the stream's monitor, so the log writer now holds that until end of file.

Pauses and crashes already reached all descendants. Services are only ever killed. The exit of a group is now reported only
once every member is confirmed dead; before, it was also reported after a confirmation had timed out.

## Pid reuse

After a leader exited by itself, the clean-up still signalled its pid. CI creates about 500 processes and threads a second,
so with a `pid_max` of 32,768 the pids wrap in under a minute, and `kill` accepts the id of any thread. With reuse forced
through `ns_last_pid` in a PID namespace, the clean-up killed an unrelated process. No CI failure has been traced to this.
The leader is now identified by its start time too, and that trial leaves the process running.

## Cost

`ProcessGroupBenchmark` on 4 cores of a busy machine, three runs: 200 sequential starts took 1.7 to 1.8 s, and 200
sequential confirmed kills 6.6 to 9.8 s. That version scanned /proc twice for each kill. The second scan has been
removed since, without a new measurement. Concurrent callers share one scan.
