# Runs Temporal's single-process server, on an SQLite file, as an engine service.
#   bash server.bash start
#   bash server.bash check   The readiness command.
set -euo pipefail

if ! command -v temporal >/dev/null; then
  echo "Temporal is not installed: temporal is not on PATH." >&2
  echo "Install it with: micromamba create -p DIRECTORY -c conda-forge temporalio-cli, and add DIRECTORY/bin to PATH" >&2
  exit 127
fi

# The user's own Temporal settings may name another server or hold credentials.
temporal=(temporal --disable-config-file --disable-config-env "--env-file=$EFFECTCERT_DATA_DIRECTORY/temporal.yaml")

start_server() {
  "${temporal[@]}" --version
  # A poll that loses a race returns only when its long poll expires, by default after 60 s.
  # The server's own workers would then also poll every second, so those that no run needs are off.
  # With one partition, all racers poll the partition that has the task.
  exec "${temporal[@]}" server start-dev --headless --ip=127.0.0.1 "--port=$EFFECTCERT_PORT" \
    "--db-filename=$EFFECTCERT_DATA_DIRECTORY/temporal.db" \
    --sqlite-pragma=journal_mode=wal --sqlite-pragma=synchronous=full \
    --dynamic-config-value=frontend.enableServerVersionCheck=false \
    --dynamic-config-value={worker.{taskQueue,history}ScannerEnabled,system.enableParentClosePolicyWorker}=false \
    '--dynamic-config-value=matching.longPollExpirationInterval="1s"' \
    --dynamic-config-value=matching.numTaskqueue{Read,Write}Partitions=1
}

case ${1:-} in
  start) start_server ;;
  check) "${temporal[@]}" operator cluster health "--address=127.0.0.1:$EFFECTCERT_PORT" &>/dev/null ;;
  *) echo "expected the subcommand start or check, but found \"${1:-}\"" >&2 && exit 64 ;;
esac
