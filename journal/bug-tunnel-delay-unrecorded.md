# A delay of one tunnel left no record

**Found by** a reading of the journal (J9, D23). A relay that stops one direction of one tunnel produced no record in 30 s, since the probes use their own connection. A delayed push or one-way heartbeat
is no wait either, so a lease could expire and the repeat look unjustified.

**Fix.** The initiator of each tunnel sends a ping in band, four times in a stall threshold, and records a longer round trip as `AgentStalled`. The other end announces when it stops reading, so the engine's own
back-pressure is no stall. It sends nothing after its end of file, since data for a closed socket would reset it. Reports of one stall from many tunnels are merged.

**Rejected.** `TCP_INFO` sees only the sender's retransmissions, and timestamps in frames show a delay only once it has ended.

**Test.** `TunnelDelayTest`. No whole run was made under packet loss.
**Cost:** up to 8 round trips of 2 bytes a second for each tunnel at a threshold of 500 ms. The tunnel's path has a version, so an agent of 0.3.0 is refused.
