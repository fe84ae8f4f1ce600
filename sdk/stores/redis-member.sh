#!/usr/bin/env bash
# One member of a replicated Redis with Sentinel. The argument is store, sentinel or check-store.
set -euo pipefail

# Both programs record each failover in this file, so it is written only at the first start.
config=$EFFECTCERT_DATA_DIRECTORY/redis.conf

write_config() {
  if [[ ! -f $config ]]; then
    printf '%s\n' "protected-mode no" "$@" >"$config.new"
    mv "$config.new" "$config"
  fi
}

case $1 in
  store)
    primary="no one"
    ((EFFECTCERT_MEMBER_INDEX == 0)) || primary="$EFFECTCERT_SERVICE_STORE_0_IP 6379"
    write_config "port 6379" "replicaof $primary" "appendonly yes" "appendfsync always" "repl-diskless-sync-delay 0"
    exec redis-server "$config" --dir "$EFFECTCERT_DATA_DIRECTORY"
    ;;
  sentinel)
    write_config "port 26379" "sentinel monitor store $EFFECTCERT_SERVICE_STORE_0_IP 6379 2" \
      "sentinel down-after-milliseconds store 2000" "sentinel failover-timeout store 5000"
    exec redis-server "$config" --dir "$EFFECTCERT_DATA_DIRECTORY" --sentinel
    ;;
  check-store)
    [[ $(redis-cli info replication) =~ master_link_status:up|slave1:[^[:space:]]*state=online ]]
    ;;
esac
