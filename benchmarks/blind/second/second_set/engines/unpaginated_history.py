"""Recovery reads only the first page of the step history, which has 100 entries."""

from second_set.bases.replay import ReplayHost, ReplayStore
from second_set.engine import Engine
from second_set.host import Claim
from second_set.transport import JsonObject

PAGE_SIZE = 100


class Store(ReplayStore):
    def handle_list_completed_steps(self, request: JsonObject) -> list[int]:
        return list(range(request["offset"], self.tasks[request["task_id"]].checkpoint))[:PAGE_SIZE]


class Host(ReplayHost):
    def get_resume_index(self, claim: Claim) -> int:
        return len(self.call_store("list_completed_steps", task_id=claim.task.task_id, offset=0))


ENGINE = Engine(Host, Store)
