"""A restarted host resumes the workflows in its local journal without claiming them again."""

import json
import os
from pathlib import Path

from second_set.bases.replay import ReplayHost, ReplayStore
from second_set.engine import Engine
from second_set.host import Claim
from second_set.store import Task
from second_set.transport import JsonObject


class Host(ReplayHost):
    def __init__(self) -> None:
        super().__init__()
        self.journal_directory = Path(os.environ["EFFECTCERT_DATA_DIRECTORY"])

    def recover_tasks(self) -> None:
        for entry in list(self.journal_directory.glob("*.journal")):
            self.start_executor(self.run_claim, Claim(Task(**json.loads(entry.read_text()))))

    def run_step(self, claim: Claim, step: JsonObject) -> None:
        temporary_file = self.journal_directory / f"{claim.task.owner}.tmp"
        temporary_file.write_text(json.dumps({**vars(claim.task), "checkpoint": step["index"]}))
        entry = temporary_file.replace(temporary_file.with_suffix(".journal"))
        try:
            super().run_step(claim, step)
        finally:
            entry.unlink()


ENGINE = Engine(Host, ReplayStore)
