"""The three base architectures, each correct by itself."""
