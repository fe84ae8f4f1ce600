"""The outbox is on the host's own disk, so a workflow stays on the host that first claimed it."""

import json
from pathlib import Path
from threading import Lock

from effectcert import Effect, Step

from ..environment import get_data_directory, get_host_id
from ..files import replace_file, sync_directory
from ..postgres_store import PostgresStore
from ..store import Lease
from ..worker import Worker


class HomeHostStore(PostgresStore):
    def build_claim_statement(self, is_dispatch: bool, assignments: str = "", condition: str = "true") -> str:
        host_id = get_host_id()
        return super().build_claim_statement(
            is_dispatch, f", home_host = {host_id}", f"coalesce(home_host, {host_id}) = {host_id}"
        )


class LocalOutboxWorker(Worker):
    def __init__(self) -> None:
        super().__init__(HomeHostStore())
        self.outbox_lock = Lock()

    def run_step(self, lease: Lease, step_index: int, step: Step, intent: str | None) -> bool:
        path = get_data_directory() / f"{step['stepToken']}.json"
        effect = self.read_entry(path)
        if effect is None:
            effect = self.run_body(lease, step_index, step)
            # After a pause, two executors of this host can run one body. The first entry wins.
            with self.outbox_lock:
                if first_effect := self.read_entry(path):
                    effect = first_effect
                else:
                    self.write_entry(path, effect)
        # This also covers an entry whose writer was killed before it synced the directory.
        self.sync_outbox()
        self.deliver_effect(effect)
        return True

    def read_entry(self, path: Path) -> Effect | None:
        return json.loads(path.read_text()) if path.exists() else None

    def write_entry(self, path: Path, effect: Effect) -> None:
        replace_file(path, json.dumps(effect))

    def sync_outbox(self) -> None:
        sync_directory(get_data_directory())


def run_host() -> None:
    LocalOutboxWorker().run_host()
