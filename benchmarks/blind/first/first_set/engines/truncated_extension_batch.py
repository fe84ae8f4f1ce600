"""Defect: the visibility extension sends only the first batch of 10 receipts.

Trigger: a host has more than 10 slow steps at once.
"""

from first_set.bases.queue import QueueEngine

MAX_BATCH_SIZE = 10


class TruncatedExtensionBatchEngine(QueueEngine):
    def get_renewable_tokens(self) -> list[str]:
        return self.active_tokens[:MAX_BATCH_SIZE]
