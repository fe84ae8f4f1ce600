"""Defect: the checkpoint has no fence. A displaced owner stops, but its write moves the workflow back to an earlier
step.

Trigger: an owner resumes after its successor has completed later steps.
"""

from first_set.bases.lease import ADVANCE_TASKS, LeaseEngine


class UnfencedCheckpointEngine(LeaseEngine):
    checkpoint_statement = f"{ADVANCE_TASKS} WHERE workflow_id = :workflow_id"
