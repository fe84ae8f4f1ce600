# Launcher: where the jars live, and the AOT cache

## Problem

`./effectcert` builds on demand, and a run starts five or more harness JVMs. A rebuild must not change the jars under a
running process, and start-up counts toward harness time.

## Jars

Running from `cli/target/lib` would let any Maven invocation overwrite a jar that a JVM has open. The launcher instead
copies the jars into a directory named by a digest of the sources. A running command holds a shared lock on it, and a
later build deletes only the unlocked ones. The digest covers content and not modification times, so a checkout that
restores the same files causes no build.

Engines still run in place. Their AOT cache is outside the manifest's `files`, so a copy of the build would start slower.

## AOT cache

The cache was trained on the start-up of one witness node. Three nodes were then started together, alternately without
and with it, all with C1 only and the serial collector. Other work kept the 32-core machine at a load average of about
200, so processor time is the better measure. On the same machine when it was less busy, a node listened after 1.5 s
without the cache.

| Until the first node listens | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Processor time of that node, no cache | 2.83 s | 3.17 s | 3.40 s |
| Processor time, cache | 2.30 s | 2.18 s | 2.19 s |
| Wall time, no cache | 6.9 s | 6.5 s | 6.5 s |
| Wall time, cache | 4.5 s | 3.6 s | 3.8 s |

The cache saves about 1 s of processor time for each JVM, in a quick run that used 140 s of processor time in all.
Training took 19 s of wall time and wrote 34 MB, and it would follow every build, the first one in a fresh clone
included. It is therefore not used. It is worth adding to a release archive, which is built once. A cache trained on a
whole run should gain more, and was not measured.

A first comparison sampled processor time after a fixed 6 s and showed little gain. A fixed time is the wrong end point:
a node that starts sooner goes on to other work, such as the registry's election.

A cache that is trained on the first phases of a run was adopted later; see [run speed](run-speed.md).

## Machine code in the AOT cache

An agent crashed with SIGILL in an `AdapterBlob`, 50 s into a run on a processor without AVX-512. Its distribution had been built on one with it, and JDK 25.0.3 stores call adapters in the cache without checking
the processor when it loads them. The release archive ships these caches. `-XX:-AOTAdapterCaching` keeps the code out. With the option, the JVM's log shows that it loads none; the crash itself was not provoked again.
The run continued, since a local run restarts its agent and repeats its tasks.
