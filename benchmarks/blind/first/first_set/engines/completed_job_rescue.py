"""Defect: the rescuer filters on the workflow's state instead of the job's, so it also requeues a dead host's
completed jobs.

Trigger: a host crashes after completing a step of an unfinished workflow.
"""

from first_set.bases.heartbeat import HeartbeatEngine


class CompletedJobRescueEngine(HeartbeatEngine):
    orphan_condition = """
        session IS NOT NULL AND session NOT IN (SELECT id FROM sessions)
        AND workflow_id IN (SELECT workflow_id FROM tasks WHERE state IN ('available', 'running'))"""
    renews_when_idle = True
