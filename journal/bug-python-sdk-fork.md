# The Python SDK shared idle connections with forked workers

**Found by** an independent test of the SDKs, by reading. No run showed a wrong verdict.

**Cause.** A process that forked after a request inherited `GatewayClient`'s idle sockets. Two processes could then write to one connection, and read each other's acks.

**Fix.** The idle connections are kept by process id.

**Test.** `test_does_not_share_an_idle_connection_with_a_forked_process`, in which both requests came from one port before the fix.
