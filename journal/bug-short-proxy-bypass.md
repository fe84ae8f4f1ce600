# Short connections that bypass the proxy were not found (J19, D13)

**Found by** a review of the journal.

**Symptom.** The Python example, changed to send each `commit_effect` on a new connection to the port that its store advertises, passed `quick`.

**Cause.** The check read one snapshot of the open sockets.

**Fix.** From the controls to the end of the load, `BypassMonitor` accounts for the closed connections of every port of a service. The kernel lists each for a minute, and the proxy knows its own.
A closed socket has no owner, and services may connect to each other or to themselves. So an unknown one blocks nothing. It makes the monitor pause the services for 10 ms and one snapshot, in which
a host's direct request cannot end and so identifies its host. That repeats while unknown connections keep appearing.

**Tests.** `ProxyBypassTest`: that engine is blocked, and one whose store polls its own port passes. `SocketTableTest.shouldFindAClosedConnectionWhicheverEndClosedFirst`.

| Option | Why not |
|---|---|
| Block on any unknown connection | It blocks the second engine of the test |
| Another source address for the proxy | Services that admit only 127.0.0.1 would refuse it |
| More snapshots without a pause | A request ends before its socket can be matched with a process |
| A network namespace for each process | `effectcert run` works without the privileges for one |

**Cost.** At most a tenth of a processor until the load ends. An engine whose services use short connections among themselves is paused for at most 10 s in all; no other engine is paused.

## Unix sockets and resets

The same engine also passed with its commits on a Unix socket, or on connections that it reset, because the kernel lists neither once it is closed. So an open connection now starts a pause as well.
`BypassMonitor` samples `/proc/net/unix` every 2 ms if a service has such a socket. That table names no peer, so `UnixPeers` copies each connected Unix socket of a host with `pidfd_getfd`, and calls `getpeername`.

| Rejected by reasoning | Why |
|---|---|
| `sock_diag` | Its socket must be created inside the sandbox's network |
| Sampling the hosts' TCP descriptors in the same way | A copy delays the host's close, which is evidence for losses |
| Removing the socket's file | Readiness commands and other services use it |
| Pausing every engine's services | A snapshot of 200 hosts is a stall that a correct engine does not deserve |

**Tests.** One more case of `ProxyBypassTest`, for the Unix socket. Its correct engine now also has a store that polls its own Unix socket.

An independent test then found a correct engine blocked, because a host and a service each bound the same relative name in their own directories. An address of the host's own is now ignored
(`ContractCheckTest.shouldAcceptAHostWhoseOwnUnixSocketHasTheNameOfAServices`).

## A service's own connections, and the kernel's counts

A store that polled its own Unix socket used up the 10 s of pauses, and a bypass that began after 40 s passed. `PauseBudget` keeps that total, but makes the pauses rarer as it is spent, so the search lasts through the load.
That engine is now blocked (`PauseBudgetTest`). One unknown connection also causes 20 pauses instead of one.

No count of the kernel can replace the sampling. In a trial with 20 reset connections, the listener's `TCP_INFO` did not change, and the namespace's `PassiveOpens` rose by 639.
In a sandbox that count still includes the cells and each process's connections to itself, so a difference from the proxy's count would block correct engines.

## The length of a pause

A tester saw one pause stop a correct engine's store for 30 to 78 s, with 40 or 60 hosts on saturated cores, because each host cost a scan of `/proc`. A pause now searches the hosts in a random order, and starts no further one after 250 ms
(`BypassMonitorTest`). Its length no longer grows with the hosts, but it still includes a few scans, and it is not recorded as the lab's noise.

**Open.** Connections that all end with a reset are found only by chance: in one of two runs, so their test case was withdrawn. Also a short connection that is too rare to fall into a pause. If it ends with a reset it leaves no trace at all (`SocketTableTest.knownIssueRareShortConnectionIsNotFound`).
Where `pidfd_getfd` is denied, which also rules out the sandbox, Unix sockets are not seen.
