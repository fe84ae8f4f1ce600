"""Defect: an idempotent start relies on the broker's deduplication window of 10 s.

Trigger: a workflow is submitted again more than 10 s after its first submission.
"""

from first_set.bases.queue import QueueEngine

DEDUPLICATION_WINDOW_SECONDS = 10


class ExpiringDeduplicationEngine(QueueEngine):
    duplicate_start_condition = f"""EXISTS (
        SELECT 1 FROM workflows WHERE id = :workflow_id AND creation_time > :now - {DEDUPLICATION_WINDOW_SECONDS})"""
