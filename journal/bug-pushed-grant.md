# An engine that pushes grants to its peers failed

**Found by** an independent test of the core. The same engine passed when its workers asked for their grants.

**Cause.** The rules assumed that an executor asks for its step. A held message counted only for the connection's client, and a paused host could regain a step only by a long poll.

**Fix.** The hold of a request between peers is recorded for both. So is that of a reply, but only if it is idle traffic or blocks others: charging every reply passed a coordinator that revokes a live lease. A message that names the workflow and reaches a paused host counts like a long poll's reply. With `peer-links`, two cases leave doubt: a pause
without such a message, and a peer's pause or partition that ends as the execution appears. Both still need a whole lease between the claim and the successor.

**Rejected.** Inferring the receiver from a naming at the release: a late request that makes a leader grant a step twice looks the same.

**Tests.** `PeerMessageHoldTest`; `ClaimBoundTest.shouldLetAPausedHostLoseAGrantThatWasPushedToIt` and `shouldNotFailAHostWhoseGrantAPausedPeerCanHaveKeptBack`, each with cases that still fail.

**Cost.** A held peer message is a loss of either host.

## A held reply to a probe

An independent tester showed that leaving out the other replies failed a correct engine whose peers probe a workflow's owner. Such a hold is now recorded as `ownReply`. It is a fact if the execution was already under way,
since the reply then acknowledges no grant, and otherwise leaves doubt. So the coordinator above is blocked and no longer fails. Test: `ExperimentLossesTest.shouldExplainATakeoverByTheHoldOfARunningOwnersReply`.

**Open.** The reply need not be to a probe. A Python engine that evicts a healthy owner when a progress request times out did so in 12 workflows. No repeat failed, and one undetermined repeat alone blocked the run.
Both requests recur during a step and name the workflow, and the eviction follows either after a lease, so the records differ only in a request's name. Test: `ExperimentLossesTest.knownIssueHeldReplyToAnyRequestOfAPeerExcusesATakeover`.

Both engines were then run with every delay of those requests, and both passed. In each of the 6 experiments that hold the owner's reply, they left the same kinds of record in the same order, apart from `WorkflowNamed`.
Requiring that the peer had no other answer from the owner meanwhile was considered, and not built: it would block a correct engine whose peers also forward status requests.
