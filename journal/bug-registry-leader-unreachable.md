# One unreachable witness stopped the lab if it led the registry

**Found by** an independent test of the core under partial partitions.

**How it showed.** With the leader behind an inbound firewall rule, or cut off from the coordinators only, every submission failed until the link returned. All witnesses
reported `current`. No data was lost.

**Cause.** The leader's heartbeats still succeeded, so no follower started an election, and followers refused every command.

**Fix.**

- `CommandSender` pings a member that has not responded after 750 ms. It then asks the followers to forward the command, if their leader is a member that did not respond, and keeps a route that works.
  The leader still commits every command, reads included, and a forwarded attempt without a response counts as an unknown outcome.
- A follower whose own ping fails too refuses that term's entries for four election timeouts (`CommandForwarder`). To Raft this is message loss, so its safety and the recovery guard are unaffected.
  One follower alone fails its pre-vote while the other still follows.

**Options rejected, by reasoning.** If a client could request an election, two coordinators that reach different members would depose each other's leader forever. Forwarding every command
would append it three times at a leader that is only slow. Waiting for the 6 s timeout of the attempt, at the client and again at the follower, outlasts the 10 s lease when packets are dropped.

**Tests.** `RegistryFaultTest.shouldServeClientsThatReachDifferentMembers` and `shouldReplaceLeaderThatReceivesNoRequest`. On daemons in network namespaces, once each:

| Fault | Result |
|---|---|
| Each witness in turn accepts no connection | A submission is accepted within 8 s; the active coordinator stays |
| Each witness in turn is cut off from both coordinators | The first submission is accepted |
| Each coordinator reaches only one follower, a different one, for 20 s | No election; the active coordinator stays |
| One coordinator reaches only the leader, the other only the followers, for 20 s | No election; the active coordinator stays |
| Neither coordinator reaches a member, for 20 s | No election; the lab recovers with the links |

**Cost.** A forwarded command takes two more round trips, and a client keeps forwarding after its link returns, until that route fails or the leader changes. A leader that only a client and one follower
cannot reach loses that follower for about 3 s after each forwarding attempt. The storage format is unchanged.
