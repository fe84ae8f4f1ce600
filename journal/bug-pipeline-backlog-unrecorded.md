# Requests waited unread in the gateway without a record

**Found by** a reading of the journal (J39). The gateway stops reading a connection with 256 unanswered requests, or whose client reads nothing. An attempt is timed from its read, so its ack looked
prompt although its sender may have timed out. The Java SDK's write also blocked past its timeout.

**Fix.** The gateway records `ReadingPaused`, which is the lab's noise for that host only. Pauses in quick succession count as one, since each read takes only a part of a backlog. The SDK closes
a connection whose large write outlasts the timeout.

**Rejected.** Reading without a limit lets one withheld ack hold any amount of memory.

**Tests.** `GatewayBacklogTest`, `LabStallTest`, `JsonConnectionTest`. **Cost:** a repeat of a host that keeps a pipeline full can be `runner_blocked` instead of failing.
