# REVIEW-1: a hold ended the sessions of a store that has no replica

**Found by** a second reader of the judge's changes, by reading. A scripted history confirmed it.

**How it showed.** Under `ownership: connection` without `sessionTimeout`, an engine with one store and one cache passed a wrong takeover during a freeze of the services' agent. Without the cache it was `runner_blocked`. A staged pause of the store had the same effect.

**Cause.** `ConnectionModel` assumed that other members replace a held one, and counted the members of all services together.

**Fix.** A hold of a member ends a session by itself only if some service has `replicas`, or if a pushing server has another service, in which it can lose its leadership. It also does if another service first saw the workflow during the hold, which a standby does and a cache does not (`StandbyFailover`). Otherwise it leaves a doubt until the declared `sessionTimeout`.

The first version had neither the standby nor the doubt. The reader then showed that it failed a correct engine whose standby is a service of its own, with a long `sessionTimeout`.

**Tests.** `ConnectionOwnershipTest.shouldLetAFreezeOfTheAgentEndASessionOnlyAmongReplicas`, and in `MemberFaultTest` `shouldLetThePauseOfAMemberEndASessionOnlyAmongReplicas` and `shouldLetAStandbyThatIsAServiceOfItsOwnEndASession`. There is no variant.

**Cost.** A failover to such a standby during a freeze of the agent is now `runner_blocked`.
