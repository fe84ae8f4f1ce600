"""Defect: a claim resets the row's per-attempt columns, which include the committed effect.

Trigger: an owner crashes between a delivery and its checkpoint.
"""

from first_set.bases.outbox import OutboxEngine


class TakeoverClearsOutboxEngine(OutboxEngine):
    after_claim_statements = ("UPDATE tasks SET intent = NULL WHERE token = :token",)
