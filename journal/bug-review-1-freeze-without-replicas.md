# REVIEW-1: a hold ended the sessions of a store that has no replica

**Found by** a second reader of the judge's changes, by reading. A scripted history confirmed it.

**How it showed.** Under `ownership: connection` without `sessionTimeout`, an engine with one store and one cache passed a wrong takeover during a freeze of the services' agent. Without the cache it was `runner_blocked`. A staged pause of the store had the same effect.

**Cause.** `ConnectionModel` assumed that other members replace a held one, and counted the members of all services together.

**Fix.** A hold of a member ends a session by itself only if some service has `replicas`, or if a pushing server has another service, in which it can lose its leadership. Otherwise the declared `sessionTimeout` applies, as it does to a host.

**Tests.** `ConnectionOwnershipTest.shouldLetAFreezeOfTheAgentEndASessionOnlyAmongReplicas`, `MemberFaultTest.shouldLetThePauseOfAMemberEndASessionOnlyAmongReplicas`. There is no variant.

**Cost.** A standby that is declared as a service of its own, and that takes over sessions, now needs `sessionTimeout`. The finding says so.
