"""Workflow engines for a blind trial of a duplicate-execution checker."""
