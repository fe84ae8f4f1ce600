# Loss of power

## Problem

SIGKILL leaves the page cache intact. So a store that replies before `fsync`, such as Redis with `appendfsync everysec`, passed every
crash, although a real loss of power undoes its completions. The fault has to drop exactly the unsynced writes of any program, static
ones included, and never a synced one: that would invent a duplicate.

## Options

Each program of a prototype acknowledged 300 synced and 300 unsynced writes, on two cores. Every mechanism kept the synced ones.

| Mechanism | Unsynced writes that survived | `pgbench`, 5,950 tps without | Why not |
|---|---|---|---|
| SIGKILL | 279 to 300 | | |
| `LD_PRELOAD` | 300 for a static Go program | 6,600 | Misses static programs, and dropped an `O_DSYNC` write |
| seccomp notifications | 0 to 11 | 5,700 | 95 of 50,000 writes failed with `EINTR` under signals; misses `mmap` |
| A loop device | 0 to 11 | 4,600 | Needs root, and background writeback varies the result |
| LazyFS | 0 to 11 | 4,750 | 723 MiB for a directory, and not packaged |
| **FUSE from Java** | 0 to 11 | 6,050 | Chosen |

**Why no binding.** jfuse 0.7.3 is the well-kept one. Its interface declares `mknod`, `link` and `fallocate`, but its enum of supported operations has
none of them, so a correct engine with a Unix socket or a hard link in its data directory would not start. It also has no call that invalidates the kernel's cache after a loss,
and needs libfuse 3 on each agent. jnr-fuse was not tried. The protocol took about 450 lines.

## Details

| Question | Choice | Why |
|---|---|---|
| Names and attributes | In the server's memory; contents in numbered files | A root server never resolves a path that an engine chose, and hard links and unlinked open files need no special case |
| Creation, renaming, deletion | Durable with the next sync of anything | See [names](#names) |
| The mount | Only in the node's mount namespace | It ends with the last process, so nothing has to clean up after a killed run |
| The server | One JVM for each such cell | It ends with its cell. Sharing one would save about 50 MiB a cell, and let one engine's files exhaust it for all |
| The server and the broker | Two processes | The broker plants the control write. A process that is killed while it waits for its own FUSE server cannot exit |
| The control | One synced and one unsynced byte, written at the node's own path after the crash | It tests both directions, and that the directory is the mount. `VolatileDisksTest` covers the mount to see it fail |
| The experiments | A flag on an experiment, not new actions | Every crash keeps its rules in the judge, which excuses nothing new |
| A machine without FUSE | The attempt records why, and is inapplicable | Agents of one lab can differ, so the coordinator cannot plan around it |

**Holding the syncs.** PostgreSQL with `synchronous_commit=off` syncs every 200 ms, so a crash after the completion finds the defect only by chance, and a replay could pass.
One experiment therefore holds every sync of the services from the last effect on, as a slow disk would, and crashes them at the completion. An engine that
waits for its sync is crashed a settle time after that sync began.

- A thread that waits for a FUSE reply cannot die, and the kernel reports only its first signal, which is the harness's SIGSTOP. Answering that with `EINTR` would
  also fail the `fsync` of a live process that gets a timer signal. So the server polls for a pending SIGKILL.
- The first report blamed a lost completion on a start request that is not idempotent, since the repeat followed a resubmission. A loss of written bytes between the two executions now decides the likely cause.

## Names

A change of a name was at first durable at once. So the blind engine `unsynced-directory`, which syncs and renames an outbox entry but never syncs its directory, got a wrong `pass`.

| Model | Assessment |
|---|---|
| POSIX: a name is durable only after a sync of its own directory | It would fail a program that syncs only a new file, which is safe on ext4, XFS and Btrfs |
| A sync of a file keeps that file's names and no others | Btrfs can do that, but ext4 and XFS cannot: it would reorder the changes |
| **One ordered journal, which any sync of the node commits** | Chosen. Each state that it produces is a prefix of the changes, as on ext4 and XFS. It misses the defect if another sync happens to follow |

The planted control has a sync, which would have committed the engine's names. So the loss now comes first, and the control gets a second one.
The correct variant `no-takeover` had this defect itself: it never synced the file that makes a host resume a workflow.

In one run each of only the experiments with a loss of power, the blind engine now failed, its twin `correct-local-outbox` passed 31 experiments, and the variant `synced-directory` passed 42.
One replay each passed for the stores of Redis, PostgreSQL, SQLite and the reference engine.

## `sync` and `syncfs`

The kernel passes neither call to a FUSE server without a block device. A loss of power therefore dropped writes that they had made durable, which could fail a correct engine.

| Option | Assessment |
|---|---|
| Mount as `fuseblk`, which gets `syncfs` | Needs root and a block device |
| Keep one mapped page dirty, and take its writeback for a sync | The periodic writeback, and a `sync` anywhere on the machine, would hide defects by chance |
| A seccomp listener for the whole agent | A process can have only one, so a JVM that had it could not start an agent. It would also slow the main deployment's calls |
| A filter on the thread that starts the process | The JDK creates further threads from that one, which inherit the filter and later start other processes |
| **A small JVM that installs the filter and executes the command** | Chosen. Only the cells with a loss of power pay for it, with one JVM start for each process |

The agent copies the listener from that JVM. For each call it has the kernel write back the mapped pages, marks the node's writes as durable, and lets the real call proceed.
A `syncfs` of another file system counts too, and neither call is held with the other syncs. Both can only miss a defect.

A signal whose handler lacks `SA_RESTART` can end the call before the agent has received it. `syncfs` then fails with `EINTR`, but `sync` cannot report that.
The agent first waited in `poll`, which never reports such a call: with a timer of 20 µs, it missed 1,081 of 2,000. The kernel's count of requests keeps them, so the agent now waits in the
receiving `ioctl`, which fails with `ENOENT` once for each, and it sees all 2,000. Before Linux 6.11 the last exit does not end that `ioctl`, so a second thread replaces the descriptor and sends a signal,
as the JDK does for a closed channel. That path was run only on a newer kernel.

## Results

Each row is one run with 8 hosts, 500 effects and only the experiments with a loss of power, on four busy cores.

| Engine | Outcome | Harness time |
|---|---|---|
| The reference engine, 29 such experiments | `pass` | 62 s |
| A queue on Redis with `appendfsync always` | `pass` | 194 s |
| The same with `everysec` | `fail`: 4 repeats and 9 lost steps | 192 s |
| db-scheduler | `pass` | 186 s |
| db-scheduler with `synchronous_commit=off` | `fail`: 5 repeats and 5 lost steps | 269 s |
| DBOS | `pass` | 193 s |
| The reference engine, as a user who cannot open `/dev/fuse`, on two cores | `pass`, with the omission stated | 103 s |

The Python example, BullMQ, pg-boss, Quartz, Temporal and Restate each passed one replay of the held syncs. `LostCompletion.java` repeated the first task in
3 of 3 runs with `synchronous_commit=off`, and none of five tasks with it on. FUSE without root was tested only in a user namespace that root had created.
