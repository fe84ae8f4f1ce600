"""Defect: recovery resumes after the greatest recorded step key, but compares keys as text, so 9 sorts after 10.

Trigger: a takeover after at least 11 steps have completed.
"""

from first_set.bases.lease import LeaseEngine


class LexicographicRecoveryEngine(LeaseEngine):
    after_claim_statements = (
        """
        UPDATE tasks SET step_index = (
            SELECT coalesce(max(CAST(step_index AS TEXT)) + 1, 0) FROM steps
            WHERE workflow_id = :workflow_id AND outcome IS NOT NULL)
        WHERE token = :token""",
    )
