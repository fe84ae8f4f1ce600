"""Base architectures. Each is correct by itself."""
