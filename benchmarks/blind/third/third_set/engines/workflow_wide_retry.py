"""Defect: the retry of a refused statement wraps the whole workflow function, which starts at the claimed step."""

import time

from ..postgres_store import PostgresStore
from ..store import RETRY_DELAY_SECONDS, Claim
from .correct_release_on_refusal import CheckpointRefusedError, UnretriedCheckpointWorker

MAX_ATTEMPTS = 3


class WorkflowRetryWorker(UnretriedCheckpointWorker):
    def run_steps(self, claim: Claim) -> None:
        for _ in range(MAX_ATTEMPTS - 1):
            try:
                return super().run_steps(claim)
            except CheckpointRefusedError:
                time.sleep(RETRY_DELAY_SECONDS)
        super().run_steps(claim)


def run_host() -> None:
    WorkflowRetryWorker(PostgresStore()).run_host()
