#!/bin/sh
# Runs its arguments as a child process, without exec, so SIGTERM to this shell alone does not reach the engine.
"$@"
exit $?
