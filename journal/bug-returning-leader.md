# STAGE-12: the leadership never returned to a member

**Found by** a model of a public bug report.

**Symptom.** A member that leads for the second time keeps its old cache. The engine was `blocked` or passed, by seed.

**Cause.** A cell ends after its first possible failover, so a second term came only by accident, and then with a step in flight whose repeat was in doubt.

**Fix.** One experiment for each replicated service pauses the serving member until the workflow is complete. It then pauses each member in turn. After the completion no fault excuses a repeat. Each pause lasts `recoveryDeadline`, and so does the gap before it, because a correct service need not tolerate a second fault before the first member is back.

Two members need one round. Among three with a random election, one round returns the leadership with a probability of 1/2 or 3/4, so there are two rounds. The traffic does not show who leads, so the experiment cannot stop early or prove the return.

**Test.** `MemberEnumeratorTest.shouldPauseEveryMemberTwiceAfterAFailoverSoThatTheFirstLeaderReturns`, and `pushing-stale-cache` with its twin `pushing-elected`. The original engine was not available.

**Cost.** One cell for 4 times `recoveryDeadline` with two members, and for 12 times with more. That can be the tail of a small run.

**A first version was not conclusive.** On a busy machine the broken variant was `blocked` in 3 of 5 runs. When the old leader repeated only the last step, that one late execution could have been claimed during the first pause. The hosts now restart after the completion, which rules that out.
