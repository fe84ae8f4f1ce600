# An attempt just before the seal restarted no quiet window (J32, D34)

**Found by** the audit, with a variant that aims a duplicate at the seal.

**How it showed.** An attempt that reached another agent between its confirmation and its commit, 5 to 12 ms, was stored and acknowledged. Agent 0 had committed, so the
`fail` or `runner_blocked` followed no quiet window.

**Cause.** A confirmation was a vote that bound its agent to nothing.

**Fix.** The confirmation ends that agent's observation. It stores `SealConfirmed`, and holds every later request and record. An abort stores them with their original times, and a
commit answers 410. So every acknowledged attempt is followed by a whole window. A successor no longer aborts a seal that all agents have prepared, since
their held canaries would have lapsed; it does abort if an attempt is held.

| Option | Why it was rejected, by reasoning |
|---|---|
| Answer 410 from the confirmation on | A host gives up on a 410, so after an abort its duplicate would be missing from a run that goes on |
| Let the late agent accrue a new window alone | Agent 0 answers 410 meanwhile, so the window would cover only some hosts |
| More rounds of confirmation | The last one leaves the same gap |

Holding had been rejected too, because a duplicate in those milliseconds no longer fails. But it follows a complete window, as does one just after the commit, which never failed.

**Tests.** `GatewaySealTest.shouldAnswerGoneToAttemptBetweenConfirmationAndCommit` and `shouldStoreHeldAttemptUnlessSealIsCommitted`, and three in `SealProtocolTest`.

**Cost.** A new event type, and one more write to the witness for each agent, in turn. Observation ends a few milliseconds earlier. If the coordinator
is lost just after the decision, and an agent receives 1,000 attempts before a successor commits it, it stores them and the run cannot pass.
