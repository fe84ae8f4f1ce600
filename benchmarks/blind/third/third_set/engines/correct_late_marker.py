"""At-most-once on Redis. The marker is written between the body and the delivery, so a lost body can run again."""

from effectcert import Step

from ..redis_store import RedisStore
from ..store import Lease
from ..worker import Worker, require_lease


class LateMarkerWorker(Worker):
    def run_step(self, lease: Lease, step_index: int, step: Step, intent: str | None) -> bool:
        if intent:
            return False
        effect = self.run_body(lease, step_index, step)
        require_lease(lambda: self.store.save_intent(lease, step_index, "sending"))
        try:
            self.deliver_effect(effect)
        except OSError:
            return False
        return True


def run_host() -> None:
    LateMarkerWorker(RedisStore()).run_host()
