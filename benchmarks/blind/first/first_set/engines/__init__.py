"""One engine for each manifest."""
