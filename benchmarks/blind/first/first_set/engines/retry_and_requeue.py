"""Defect: after a receiver error the handler publishes a retry message, and the consumer also requeues the original,
so one loss causes two repeats.

Trigger: the receiver returns 429 or 5xx.
"""

from first_set import sql
from first_set.bases.queue import QueueEngine
from first_set.engine import Claim, OwnershipLostError
from first_set.transport import JsonObject, RetryableStatusError

# The unique key allows one retry message for each step. Later errors are retried by the consumer.
PUBLISH_RETRY = sql.build_enqueue_statement(
    f"workflow_id = :workflow_id AND step_index = :step_index AND {sql.IS_OWNER}", f"{sql.STEP_KEY} || '/retry'"
)


class RetryAndRequeueEngine(QueueEngine):
    async def attempt_delivery(self, claim: Claim, effect: JsonObject, timeout: float) -> None:
        try:
            await super().attempt_delivery(claim, effect, timeout)
        except RetryableStatusError as error:
            if not await self.execute_for_claim(claim, f"{PUBLISH_RETRY} RETURNING id"):
                raise
            await self.execute_for_claim(claim, sql.RELEASE_TASK)
            raise OwnershipLostError(claim.token) from error
