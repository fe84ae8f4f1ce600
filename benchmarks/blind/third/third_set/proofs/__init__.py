"""Applies triggers to real processes and judges their effects, without effectcert."""
