"""The store reports a completion from memory, and writes it to disk up to 2 s later."""

from threading import Timer

from second_set.bases.queue import QueueHost, QueueStore
from second_set.engine import Engine
from second_set.store import Task

FLUSH_DELAY_SECONDS = 2.0


class Store(QueueStore):
    def __init__(self) -> None:
        super().__init__()
        self.write_buffer: list[Task] = []

    def write_task(self, task: Task) -> None:
        if task.state != "completed":
            super().write_task(task)
            return
        if not self.write_buffer:
            Timer(FLUSH_DELAY_SECONDS, self.flush_buffer).start()
        self.write_buffer.append(task)

    def flush_buffer(self) -> None:
        with self.lock, self.database:
            while self.write_buffer:
                super().write_task(self.write_buffer.pop())


ENGINE = Engine(QueueHost, Store)
