# STAGE-10: no step followed a child workflow

**Found by** a model of a public bug report.

**Symptom.** A child's late notification started a second runner of its parent, and the engine passed.

**Cause.** The child was the last step, so the second runner had nothing to repeat.

**Fix.** A further traced workflow has a step after its child. The two-step one stays, so that no coverage is lost and earlier findings remain applicable. A late message is now watched for a whole lease after any awaited gate, not only a successor's.

**Test.** `CapabilityEnumeratorTest.shouldRequireALateMessageAndARecoveryAtTheStepAfterAChild`, and `effectively-once-late-notification` with its twin `effectively-once-ignored-notification`.

**A wrong first guess.** Delaying the notification produced the duplicate in the original case, but the judge excused it. The parent had resumed on the child's host, and a delayed message is a hold of its host.
Pausing that host at the previous reply would not do either, since the late runner then looks like a displaced owner. So each request is also delayed while its sender stays paused, and both runners are on undisturbed hosts.

That sequence exposed one more bug: a fault that follows another at once hit the last executor, not the host at the previous point. So after a partition at the reply to a rival's claim, the reset that should lose the reply could hit another host.
`DeferredFaultsTest.shouldApplyAnImmediateFaultToTheHostOfThePreviousOne` shows it.

The variant's expectation at first kept the plain delay, and so passed in CI when the parent and the child shared a host. It now replays the sequence with the pause, and its second runner is on the parent's host.
