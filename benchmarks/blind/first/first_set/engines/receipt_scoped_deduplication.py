"""Defect: the next message is deduplicated by its publisher's receipt, so each consumer of a redelivered message
publishes one.

Trigger: a consumer finishes after its message was redelivered, with steps remaining.
"""

from first_set import sql
from first_set.bases.queue import QueueEngine


class ReceiptScopedDeduplicationEngine(QueueEngine):
    publish_statement = sql.build_enqueue_statement(sql.NEXT_STEP, unique_key=":token")
