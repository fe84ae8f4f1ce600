"""Workflow engines for the second blind trial."""
