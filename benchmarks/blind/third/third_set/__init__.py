"""The engines of the third blind set."""
