# Runs Redis as an engine service. Arguments:
#   start [OPTION]...   Further options of redis-server.
#   check               The readiness command.
set -euo pipefail

if ! command -v redis-server >/dev/null; then
  echo "Redis is not installed: redis-server is not on PATH. Install it with: apt-get install redis-server" >&2
  exit 127
fi

if [[ $1 == start ]]; then
  # By default Redis replies before it syncs, and a crash would undo acknowledged writes.
  # The last value of an option holds, so these follow the manifest's, which can include a file.
  exec redis-server --bind 127.0.0.1 --port "$EFFECTCERT_PORT" --dir "$EFFECTCERT_DATA_DIRECTORY" --save "" "${@:2}" \
    --appendonly yes --appendfsync always --no-appendfsync-on-rewrite no
fi
# Redis accepts connections while it still loads its log.
[[ $(redis-cli -h 127.0.0.1 -p "$EFFECTCERT_PORT" dbsize 2>&1) =~ ^[0-9]+$ ]]
