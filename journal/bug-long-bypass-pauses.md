# The pauses that look for a bypass lasted over a second

**Found by** measuring the margin of `ProxyBypassTest.shouldBlockAHostThatCommitsOverAUnixSocket`, with a build that logged each pause and went on.

**How it showed.** The limit of 10 s allowed 8 pauses in the whole run, and the first 3 found nothing. On a slower machine those would be the only ones, and the engine would pass.
That was not seen: beside 6 busy loops on 3 cores it was still blocked. A correct engine whose store polls itself gets the same pauses, against a lease of 2 s.

**Cause.** The services stayed paused while `/proc/net/tcp` and `tcp6` were read. Outside a sandbox these list the whole machine's sockets, here 79,000, and most of the time is the kernel's.

**Fix.** `PeerPortFilter` asks each of the hosts' sockets for its peer. The table is read during a pause only if one of them has a service's port, or if the kernel denies the question. The table still decides.

| One run each | Pause | Pauses that found the Unix socket |
|---|---|---|
| Before, with 79,000 sockets | 1,250 ms, inferred from the limit | 5 of 8 |
| After, with 39,000 sockets | Median 144 ms | 18 of 20 |

**Tests.** `PeerPortFilterTest` and `ProxyBypassTest`. No test fails without the filter, because only the length of a pause would show it.

**Cost.** Each connection of a host that is open during a pause is copied once, which can delay its close for one system call. A pause still includes a scan for each host's processes.
Listing them beforehand would miss a host that starts a process for each request.
