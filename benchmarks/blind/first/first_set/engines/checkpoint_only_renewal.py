"""Defect: only a checkpoint extends the lease of a running workflow, and no stepTimeout is declared.

Trigger: a step takes longer than the lease.
"""

from first_set.bases.lease import LeaseEngine


class CheckpointOnlyRenewalEngine(LeaseEngine):
    async def run_renewal_loop(self) -> None:
        """Rely on the expiry that each checkpoint writes."""
