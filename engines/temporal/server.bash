# Runs Temporal's single-process server, on an SQLite file, as an engine service.
# With HOSTS_PER_SERVER, it runs an independent server for each so many hosts, on the ports from 7300.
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

if [[ -v HOSTS_PER_SERVER ]]; then
  server_count=$((EFFECTCERT_HOST_COUNT < HOSTS_PER_SERVER ? 1 : EFFECTCERT_HOST_COUNT / HOSTS_PER_SERVER))
  mapfile -t ports < <(seq 7300 $((7300 + server_count - 1)))
  listen_ip=0.0.0.0
else
  ports=("$EFFECTCERT_PORT")
  listen_ip=127.0.0.1
fi

run_server() {
  # A poll that loses a race returns only when its long poll expires, by default after 60 s.
  # The server's own workers would then also poll every second, so those that no run needs are off.
  # With one partition, all racers poll the partition that has the task.
  # Unlike a production server, this one would read the search attributes from its database for every step.
  exec "${temporal[@]}" server start-dev --headless "--ip=$listen_ip" "--port=${ports[$1]}" \
    "--db-filename=$EFFECTCERT_DATA_DIRECTORY/temporal-$1.db" \
    --sqlite-pragma=journal_mode=wal --sqlite-pragma=synchronous=full \
    --dynamic-config-value=frontend.enableServerVersionCheck=false \
    --dynamic-config-value={worker.{taskQueue,history}ScannerEnabled,system.enableParentClosePolicyWorker}=false \
    --dynamic-config-value=system.forceSearchAttributesCacheRefreshOnRead=false \
    '--dynamic-config-value=matching.longPollExpirationInterval="1s"' \
    --dynamic-config-value=matching.numTaskqueue{Read,Write}Partitions=1
}

start_servers() {
  "${temporal[@]}" --version
  ((${#ports[@]} > 1)) || run_server 0
  for index in "${!ports[@]}"; do
    run_server "$index" &
  done
  # The exit of one server is that of the service.
  wait -n
}

check_servers() {
  for port in "${ports[@]}"; do
    "${temporal[@]}" operator cluster health "--address=127.0.0.1:$port" &>/dev/null
  done
}

case ${1:-} in
  start) start_servers ;;
  check) check_servers ;;
  *) echo "expected the subcommand start or check, but found \"${1:-}\"" >&2 && exit 64 ;;
esac
