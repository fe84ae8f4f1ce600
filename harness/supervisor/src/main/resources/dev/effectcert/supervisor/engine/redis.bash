# Runs Redis as an engine service. Arguments:
#   start [OPTION]...   Further options of redis-server.
#   check [OPTION]...   The readiness command, with the same options.
set -euo pipefail

if ! command -v redis-server >/dev/null; then
  echo "Redis is not installed: redis-server is not on PATH. Install it with: apt-get install redis-server" >&2
  exit 127
fi

if [[ $1 == start ]]; then
  # By default Redis replies before it syncs, and a crash would undo acknowledged writes.
  # The last value of an option holds, so these follow the manifest's, which can include a file.
  exec redis-server --bind 127.0.0.1 --port "$EFFECTCERT_PORT" --dir "$EFFECTCERT_DATA_DIRECTORY" --save "" "${@:2}" \
    --appendonly yes --appendfsync always --no-appendfsync-on-rewrite no --daemonize no
fi
shopt -s nocasematch
while (($#)); do
  case $1 in
    --requirepass) export REDISCLI_AUTH=${2:-} ;;
    "--requirepass "*) export REDISCLI_AUTH=${1#* } ;;
  esac
  shift
done
# Redis accepts connections while it still loads its log. If an ACL or a file denies the command, any reply must suffice.
ready_reply=$'(^|\n)([0-9]+$|NOAUTH|NOPERM|ERR unknown command)'
[[ $(redis-cli -h 127.0.0.1 -p "$EFFECTCERT_PORT" dbsize 2>&1) =~ $ready_reply ]]
