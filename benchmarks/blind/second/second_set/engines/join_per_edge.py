"""A step is enqueued once for each incoming dependency edge."""

from dataclasses import replace

from second_set.bases.queue import QueueHost, QueueStore
from second_set.engine import Engine
from second_set.store import Task
from second_set.transport import JsonObject


class Store(QueueStore):
    def create_tasks(self, workflow: JsonObject) -> list[Task]:
        tasks = super().create_tasks(workflow)
        return tasks + [
            replace(task, task_id=f"{task.task_id}:{parent_id}")
            for task in tasks
            for parent_id in task.dependencies[1:]
        ]


ENGINE = Engine(QueueHost, Store)
