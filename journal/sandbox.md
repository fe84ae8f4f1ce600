# Confining a submitted build

## Problem

An agent runs other teams' code on a machine that also holds the lab's token, witness disks and other runs. The sandbox has to
work with and without root, keep every fault and exit code working, run PostgreSQL, and add little to the start of 200 hosts.

## Options

Only the chosen design was built. The others were rejected by reasoning, not by measurement.

| Option | Why not |
|---|---|
| bubblewrap or a container engine | One more thing to install on every machine; util-linux is already there |
| A user for each run, and nothing else | Needs root, and leaves every world-readable file and all of /proc visible |
| Namespaces for each process | Repeats the mounts, 0.5 s, at every start. The PostgreSQL readiness command also needs the server's IPC namespace |
| A user namespace under a root agent too | The engine would still be the owner of root's files, `/proc/sys` among them |
| Hide the lab's paths and show the rest | Fails open for each path that nobody listed |
| Control groups for the limits | Need root or delegation, and differ between versions 1 and 2 |
| A network namespace for each run | The gateway, the link proxy and the host client would need sockets inside it, and a JVM cannot enter a user namespace. It seemed to take a relay on the effect path; see below |

Chosen: one init process for each run holds the namespaces, and each host enters them with `nsenter`. Init reads a pipe from the
agent, so the kernel ends the run with the agent. Limits are polled from the sandbox's own /proc.

Three details follow from the threat or from the faults:

- The manifest's environment is applied only after the fork into the PID namespace. Otherwise `LD_PRELOAD` or `PATH` would run
  the build's code in `setsid` or `nsenter`, outside the sandbox.
- A shell does that fork, because `nsenter`'s own parent process dies of SIGTERM, which would turn a graceful stop into a crash.
- Process output used to be stored beside the log directories. The build can write there, and could have planted a link for the
  agent to append to. Output now has a directory outside the sandbox.

## Stop the run, or throttle it?

A throttled gateway delays acks, the engine retries or loses its lease, and the harness has caused the repeat that it then judges.
A refused request is a lost attempt. A throttled flood also still fills the witness, only more slowly. So a limit ends the run, and
the judge keeps only findings that are proven by records that are present.

A plain rate would stop a fast, correct engine. The bucket therefore holds four requests for each planned step, and the sustained
rate can be low. The `aggressive-retry` variant sends three.

## Measured

`SandboxBenchmark`, as a non-root user on 32 cores with a load average of about 45, alternating:

| | Open the sandbox | Start 200 × `true` and await the exits |
|---|---|---|
| Unconfined | 49, 0, 3 ms | 1,231, 835, 954 ms |
| Sandbox | 476, 526, 492 ms | 983, 1,082, 876 ms |

The cost for each process is within the noise.

One full-size run of the reference engine, with a 5 s quiet window, passed in the sandbox under a root agent and the default limits.
Its 200 hosts were ready in 2.4 s. Harness time was 121 s at a load average of about 56. There was no unconfined run beside it, so
the cost of the polling during the load is unknown.

## A wrong guess

The first test asserted that a build cannot list `/proc/1/fd`. Under a non-root agent it can, since init has the same user id: it
sees the numbers 0, 1 and 2. It cannot resolve them or open init's memory, because init keeps capabilities that the build lacks.
The test now asserts those two.
It also asserts that no descriptor can be opened, since writing to init's standard input would end the sandbox.

## A network namespace for each run

Runs shared their machine's loopback interface, so a build could connect to another run's hosts or database. The guess above, that
a namespace needs a relay, was wrong: a socket stays in the namespace in which it was created, whichever process uses it.

A prototype had a broker process in the namespace open unbound sockets, 128 at a time, which the agent copied with `pidfd_getfd`.
The JDK or Netty created a channel as usual, and `dup3` replaced its socket before the first use. It needed iproute2 and
`--add-exports` for `sun.nio.ch`, and control racers on Vert.x's HTTP client, since the JDK's has no socket factory. A batch could
be used only after the broker had closed its copies, or closing a connection would delay its FIN. PostgreSQL and two agents worked
in it, as root and as non-root.

That design is now in the product, and the scheduler no longer gives a machine to one team at a time. What changed from the prototype:

| Question | Choice | Why |
|---|---|---|
| Bringing up the loopback interface | An `ioctl` by the agent, on a socket of the namespace | The creator of a user namespace has every capability in it, so iproute2 is not needed |
| Control racers and canaries | They stay in the machine's namespace, and the gateway listens on the same port in both | They keep the JDK's HTTP client |
| Calls to hosts | A Vert.x instance for each run | Its channel factory belongs to the instance |
| Waiting for the broker | It works one batch of 64 ahead | An event loop normally finds the next batch in the pipe |
| `setns` on a thread under a root agent | No | It would be a second path, and the only one that CI tests |

With 16 hosts and 1,000,000 steps on 8 cores, the load's rate in the whole sandbox was 1.005, 0.982 and 1.006 times the unconfined
rate, in three alternating pairs. A non-root lab passed the reference engine under `thorough`, cells included. It has not been run
with 200 hosts.

## The thread limit

The default for 200 hosts asked `prlimit` for 110,592 threads, above the hard limit of an 8 GiB machine. Every host then exited 1,
which was the engine's `blocked`. The default now fits the hard limit. The general fix is a trial command through the same chain
of programs before the engine's first process: whatever makes that fail is the lab's fault.
