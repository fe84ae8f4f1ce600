# REVIEW-2: a later contact proved that a lock member had been in use

**Found by** a second reader of the judge's changes, by reading. Scripted histories confirmed it.

**How it showed.** An unused member of a lock service crashed, a pushing server ran a step twice, and it first contacted that member 50 s later. The run passed.

**Cause.** `MemberFactFilter` dropped the time of `MemberContacted`, and accepted a server that served the workflow at any time.

**Fix.** A proof needs the contact by the crash or by the end of the hold, and the service by the end of the fault. The service is not bounded by the crash, since a deposed leader can go on pushing. Later records leave a doubt.

**Still open.** No record tells a lock service from a metrics sink, or says when a server stopped using a member: `MemberFaultTest.knownIssueCrashOfAnyServiceThatAPushingServerContactedPermitsARepeat`.

**Tests.** In `MemberFaultTest`, `shouldLeaveDoubtIfThePushingMemberContactedTheLockMemberOnlyAfterItsFault` and `shouldLeaveDoubtIfTheClientOfTheLockMemberServedTheWorkflowOnlyAfterItsFault`. There is no variant. **Cost.** None.
