"""Defect: the ack transaction accepts the receipt of an acknowledged message, so its retry publishes the next step
again.

Trigger: the store's reply to an ack is lost.
"""

from first_set import sql
from first_set.bases.queue import QueueEngine


class NonIdempotentPublishEngine(QueueEngine):
    publish_statement = sql.build_enqueue_statement(
        f"{sql.NEXT_STEP} AND EXISTS (SELECT 1 FROM tasks WHERE token = :token)"
    )
