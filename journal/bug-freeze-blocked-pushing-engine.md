# One pause of an agent blocked a correct engine (CORE-6)

**Found by** an independent test of the verdicts. A pause of 3 s during a trace gave a correct engine with a pushing server `repeat-during-lab-noise`.

**Cause.** A repeat after a freeze was excused only if its experiment ran again, and a trace is no experiment. Making the freeze a hold ([watermarks](watermarks.md)) did not suffice: a pushing server implies
`ownership: connection`, under which a hold ends no session unless `sessionTimeout` is declared.

**Fix.** The links between members pass through the agent too. So with several members a freeze isolates each, and ends a session as a staged isolation does. With a single store it still excuses nothing.

**Test.** `ConnectionOwnershipTest.shouldLetAFreezeOfTheAgentEndASessionOnlyAmongSeveralMembers`. **Cost:** none.
