"""Correct: leases never expire. Only a later incarnation of the same host resumes a claimed workflow.

Trigger: an owner crashes and restarts.
"""

from first_set.bases.lease import LeaseEngine


class CorrectNoTakeoverEngine(LeaseEngine):
    claimable_condition = """
        state = 'available' OR (state = 'running'
        AND json_extract(session, '$[0]') = json_extract(:session, '$[0]')
        AND json_extract(session, '$[1]') < json_extract(:session, '$[1]'))"""

    def get_renewable_tokens(self) -> list[str]:
        return []
