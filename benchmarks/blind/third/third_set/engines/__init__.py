"""One module for each engine, with run_host and, for a server that pushes, run_server."""
