"""Defect: the exception handler is outside the renewal loop, so one failed renewal ends all renewals of the process.

Trigger: a renewal fails, and a later step on that host takes longer than the lease.
"""

from contextlib import suppress

from first_set.bases.lease import LeaseEngine
from first_set.engine import (
    RENEWAL_INTERVAL_SECONDS,
    run_periodically,
)


class RenewalLoopExitEngine(LeaseEngine):
    async def run_renewal_loop(self) -> None:
        with suppress(OSError):
            await run_periodically(self.renew_claims, RENEWAL_INTERVAL_SECONDS)
