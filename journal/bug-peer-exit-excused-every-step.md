# The exit of any peer excused a duplicate of every running step

**Found by** an independent test of the core. An engine with `peer-links` and no service passed although a restarted host took every live step.

**Cause.** The exit was a proven loss for all other hosts, with no sign that they depended on that peer.

**Fix.** It is proven only if a connection of the owner was refused or closed while the peer was down. Otherwise it leaves doubt, since the owner's lease may be on a third host that needed the peer. That engine
is therefore blocked, and does not fail.

**Polls.** Hosts that poll every peer still got that proof. The record of a refusal now lists the workflows that the host had exchanged with that peer, and proves a loss only for those
(`shouldProveALossByARefusalOnlyIfThePeerKnewTheWorkflow`). Polls that name the workflow still count: a correct engine whose lease was on that peer leaves the same records.

**Test.** `StoreLinkRulesTest.shouldProveALossByAPeersExitOnlyIfTheOwnerUsedThatPeer`. **Cost:** a correct engine that loses a step through a peer that its owner never contacts is blocked.

The list at first included the workflows of all incoming requests, whose sender is unknown. A second tester showed that one peer's probes then let any other peer's stop excuse a repeat, so they are omitted.
A correct engine that only received the workflow from the stopped peer is therefore blocked.
