# STAGE-9: only the recovery of the first step was traced

**Found by** a model of a public bug report.

**Symptom.** A successor that takes a failed read of the checkpoint for no checkpoint passed a whole `thorough`.

**Cause.** All three traced recoveries were in step 0. There the defect is harmless, since the workflow has no checkpoint.

**Fix.** A fourth base crashes the owner at the second gate, after the first step has settled. Each message of that recovery gets a store error, a drop, a delay and, at a reply, a crash. They are not sampled: the sampler keeps 50, and could leave out the one read that matters.

**Test.** `EnumeratorTest.shouldFailEachRequestOfARecoveryThatFollowsASettledStep`, and `effectively-once-unread-checkpoint` with its twin `effectively-once-reread-checkpoint`. The original case now fails.

**Rejected.** A base that crashes at the second effect as well: its successor reads the same checkpoint.

**A relative that still passed.** An independent test of this fix (VERDICT-3) let the successor retry the read once. So the error also runs repeatedly, for longer than a lease.
