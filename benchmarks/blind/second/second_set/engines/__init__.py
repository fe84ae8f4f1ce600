"""One module per engine. Each exports ENGINE."""
