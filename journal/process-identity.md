# Finding and signalling processes when pids wrap

## Problem

Two full-size runs logged "has not exited after SIGKILL", and one host was seen stopped six minutes after its crash. The wait for its restart then blamed the engine.
The scan of /proc kept an entry for as long as each scan listed its pid, and assumed that no pid is reused between two scans. With a `pid_max` of 32,768 and 4,000
processes, one is. The stale entry hid the leader, so the crash stopped it, killed nothing, and took the group for exited.

## Options

| Option | Result |
|---|---|
| Read every stat file in each scan | Not built. The cache had been added because that took several cores |
| A pidfd for every process of the machine, polled to invalidate the cache | Not built. It is exact, but needs thousands of descriptors, and every caller still shares one lock |
| Compare the inode numbers of /proc's entries | Not built. The kernel does not document them |
| Chosen: follow `/proc/PID/task/TID/children` from the leader and from the adopters of orphans, and cache nothing | 200 confirmed kills took 9.6, 4.9 and 3.2 s at the lowest priority on a busy machine. The old code was not measured beside it |

The kernel can skip a child if a listed one is removed during the read, so a list is read until the next one contains it. Without those files, /proc is scanned.
A signal to one process goes through a pidfd, after a check of the start time. A pause and a kill are confirmed only by a further search that finds no running member.
A process that outlives its crash ends the run as a failure of the harness.

## Tests

`PidReuseTest` wraps pids through `ns_last_pid` in a PID namespace. Both scenarios fail on 0.4.0: a pause missed a member, and a signal killed the pid's next owner.

A `thorough` run of db-scheduler once stood at 2,906 of 2,908 experiments. That fits this cause, but was not reproduced.

## A failure of the test

`PidReuseTest` once found a member gone before any fault. 108 runs, twelve at a time on two cores, did not reproduce it, so this cause is from the JDK's source alone. Its reaper thread wakes the caller of `waitFor`
before it removes the pid from its table of exits. A child that gets the pid in between counts as exited at once, and its group is then killed. The test allowed 20 ms, and now waits for the removal. A real wrap takes
32,768 forks, so the product was left alone.
