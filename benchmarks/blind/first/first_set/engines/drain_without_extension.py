"""Defect: a graceful stop cancels the visibility extension before the running steps have finished.

Trigger: SIGTERM during a step that then outlasts the visibility timeout.
"""

from first_set.bases.queue import QueueEngine


class DrainWithoutExtensionEngine(QueueEngine):
    async def drain_executors(self) -> None:
        self.renewal_task.cancel()
        await super().drain_executors()
