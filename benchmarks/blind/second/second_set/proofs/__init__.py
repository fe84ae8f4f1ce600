"""Fault scenarios that run the engines against a mock gateway."""
