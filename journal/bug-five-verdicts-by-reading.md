# Five wrong verdicts that were found by reading

A review of 0.4.0 predicted five wrong verdicts without running any. All five were real. The labels are model-labelled, and each row is one run with real processes.

| History | Engine | 0.4.0 | 0.5.0 |
|---|---|---|---|
| A lost completion write arms a retry, and later experiments crash that host | `effectively-once-late-retry-1m`, broken | **pass** | `fail` ([design](stale-hosts-and-survivors.md)) |
| The store closes a long poll, and a rival takes the live step | `closed-poll no-renewals`, broken | `blocked` | `blocked` |
| The same, with a stall of the host just before | `closed-poll stall no-renewals`, broken | **pass** | `blocked` |
| An idle timeout closes the pool during a pause, and a later workflow's completion write fails | `idle-timeout`, correct | **fail** | `blocked` |
| Two heartbeats of a host's lease fail on reset connections, and the host then claims a workflow | `host-lease`, correct | **fail** | `blocked` |
| One renewal fails unseen on a reset connection, and the next is late | `late-renewal`, correct | **fail** | `blocked` |

The last five are options of `system-tests/src/test/engines/pooled-queue`, each replayed with one experiment. `StaleConnectionsTest` keeps them.

The first version of `idle-timeout` gave `blocked` in 0.4.0, and so seemed to refute its prediction: the next workflow began so soon that the pause still counted as a stall in its lease. It fails once the host waits for one lease.
