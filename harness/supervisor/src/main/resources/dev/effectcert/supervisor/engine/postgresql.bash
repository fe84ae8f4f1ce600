# Runs PostgreSQL as an engine service, with the database "engine" and its owner "engine". Arguments:
#   start [SCHEMA_FILE]...   The files are executed once, when the database is created.
#   check                    The readiness command.
set -euo pipefail

cluster_directory=$EFFECTCERT_DATA_DIRECTORY/cluster
# Debian keeps the server's programs off PATH.
PATH=$PATH:$(printf '%s\n' /usr/lib/postgresql/*/bin | sort -V | tail -1)
if ! command -v initdb >/dev/null; then
  echo "PostgreSQL is not installed: initdb is neither on PATH nor in /usr/lib/postgresql/*/bin." >&2
  echo "Install it with: apt-get install postgresql" >&2
  exit 127
fi
# Debian's psql and pg_isready on PATH are Perl scripts, which take far longer to start than the programs.
PATH=$(dirname "$(readlink -f "$(command -v initdb)")"):$PATH

as_server_user=()
if ((EUID == 0)); then
  # PostgreSQL does not run as root. The capability lets it reach a data directory below a private one, such as /root.
  as_server_user=(setpriv --reuid=nobody "--regid=$(id -g nobody)" --clear-groups
    --inh-caps=+dac_override --ambient-caps=+dac_override)
fi

server_options=(-c listen_addresses=127.0.0.1 -c "port=$EFFECTCERT_PORT" -c unix_socket_directories=)
client_options=(--host=127.0.0.1 "--port=$EFFECTCERT_PORT" --username=engine --quiet)

# Only psql splits a file into statements correctly, and it needs a running server.
execute_schema_files() {
  local exit_code=0
  "${as_server_user[@]}" postgres -D "$1" "${server_options[@]}" -c log_min_messages=panic &
  until pg_isready "${client_options[@]}"; do
    kill -0 $!
    sleep 0.02
  done
  shift
  psql "${client_options[@]}" --no-psqlrc --set=ON_ERROR_STOP=1 "${@/#/--file=}" >/dev/null || exit_code=$?
  kill -INT $!
  wait $!
  return "$exit_code"
}

# The rename makes creation atomic, so a kill during it leaves no partial cluster.
create_cluster() {
  local staging_directory=$EFFECTCERT_DATA_DIRECTORY/staging
  rm -rf "$staging_directory"
  # No fault drops what was written before the first experiment, so its thousand files need no sync.
  "${as_server_user[@]}" initdb --no-sync --username=postgres --auth=reject --encoding=UTF8 --locale=C \
    "$staging_directory" >/dev/null
  # Any local user can connect, so the superuser stays unreachable.
  echo "host all engine 127.0.0.1/32 trust" >"$staging_directory/pg_hba.conf"
  printf '%s;\n\n' "CREATE ROLE engine LOGIN" "CREATE DATABASE engine OWNER engine" |
    "${as_server_user[@]}" postgres --single -j -D "$staging_directory" -c exit_on_error=on postgres >/dev/null
  (($# == 0)) || execute_schema_files "$staging_directory" "$@"
  mv "$staging_directory" "$cluster_directory"
}

start_server() {
  [[ -d $cluster_directory ]] || create_cluster "$@"
  # The harness has confirmed that the previous server exited, but its pid may be in use again.
  rm -f "$cluster_directory/postmaster.pid"
  # Under load, queue tables need frequent vacuuming. In the three hosts' database of a cell, the visits would only cost time.
  local vacuum_interval=2s
  ((EFFECTCERT_HOST_COUNT > 3)) || vacuum_interval=1min
  # A killed server would leak its files in /dev/shm, hence mmap.
  exec "${as_server_user[@]}" postgres -D "$cluster_directory" "${server_options[@]}" \
    -c fsync=on -c synchronous_commit=on \
    -c "max_connections=${EFFECTCERT_BUILT_IN_MAX_CONNECTIONS:-$((100 + 16 * EFFECTCERT_HOST_COUNT))}" \
    -c "shared_buffers=$((128 + 4 * EFFECTCERT_HOST_COUNT))MB" \
    -c dynamic_shared_memory_type=mmap -c max_wal_size=4GB -c jit=off \
    -c "autovacuum_naptime=$vacuum_interval" -c autovacuum_vacuum_cost_delay=0
}

check_readiness() {
  # Until the rename, the port belongs to the server that executes the schema files.
  [[ -f $cluster_directory/postmaster.pid ]]
  pg_isready "${client_options[@]}"
  # A killed server would leak its System V segment. A removed segment lasts until its last process exits.
  ipcrm --shmem-id "$(awk 'NR == 7 { print $2 }' "$cluster_directory/postmaster.pid")"
}

case ${1:-} in
  start) start_server "${@:2}" ;;
  check) check_readiness ;;
  *) echo "expected the subcommand start or check, but found \"${1:-}\"" >&2 && exit 64 ;;
esac
