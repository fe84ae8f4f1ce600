"""Defect: the session is inserted only at startup. After its deletion, heartbeats update no row and all later jobs of
the host appear orphaned.

Trigger: a host outlives its session, and later runs a step that spans a rescuer poll.
"""

from first_set.bases.heartbeat import HeartbeatEngine


class UpdateOnlyHeartbeatEngine(HeartbeatEngine):
    renewal_statement = "UPDATE sessions SET expiry = :expiry WHERE id = :session"
    after_claim_statements = (renewal_statement,)
    renews_when_idle = True

    async def start_host(self) -> None:
        await self.execute_sql([HeartbeatEngine.renewal_statement])
        await super().start_host()
