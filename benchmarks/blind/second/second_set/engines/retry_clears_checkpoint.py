"""Requeuing a failed workflow clears its checkpoint, so the retry starts at step 0."""

from second_set.bases.replay import ReplayHost, ReplayStore
from second_set.engine import Engine
from second_set.transport import JsonObject


class Store(ReplayStore):
    def handle_release_task(self, request: JsonObject) -> None:
        if task := self.get_owned_task(request):
            task.checkpoint = 0
        super().handle_release_task(request)


ENGINE = Engine(ReplayHost, Store)
