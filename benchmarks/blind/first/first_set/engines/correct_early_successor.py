"""Correct: the next message is published under a unique key 100 ms before the ack, so a lost step can run again after
its dependent. Completion waits for all acks.

Trigger: a host crashes between the publish and the ack.
"""

import asyncio

from first_set.bases.queue import PUBLISH_UNIQUE_SUCCESSOR, QueueEngine
from first_set.engine import (
    Claim,
    Outcome,
)

ACK_DELAY_SECONDS = 0.1


class CorrectEarlySuccessorEngine(QueueEngine):
    publish_statement = PUBLISH_UNIQUE_SUCCESSOR

    async def finish_step(self, claim: Claim, outcome: Outcome) -> None:
        await asyncio.gather(self.publish_successor(claim, outcome), self.acknowledge_message(claim, outcome))

    async def acknowledge_message(self, claim: Claim, outcome: Outcome) -> None:
        """Repeat the idempotent publish with the ack, so that the ack need not wait for the first reply."""
        await asyncio.sleep(ACK_DELAY_SECONDS)
        await super().finish_step(claim, outcome)
