"""Defect: the lock token identifies the process instead of the executor, so a second executor is treated as a retry
of the first claim.

Trigger: two executors of one host claim the same workflow.
"""

from first_set.bases.lease import LeaseEngine


class ProcessScopedTokenEngine(LeaseEngine):
    def create_token(self, workflow_id: str) -> str:
        return f"{self.session}/{workflow_id}"
