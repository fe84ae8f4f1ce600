"""Defect: a graceful stop releases the leases first, and then lets the running steps finish.

Trigger: SIGTERM during a step that outlasts the next poll.
"""

from first_set.bases.lease import LeaseEngine


class ReleaseBeforeDrainEngine(LeaseEngine):
    async def drain_executors(self) -> None:
        await self.release_claims(self.active_tokens)
        await super().drain_executors()
