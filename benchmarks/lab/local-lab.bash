#!/usr/bin/env bash
# Functions for a script that runs a lab in the directory ./lab. LAB_PORT sets the port of a new one.

export EFFECTCERT_LAB=lab/credentials/clients/admin.yaml

start_lab() {
  local launcher=$1
  coproc lab { exec "$launcher" lab up --directory lab --port "${LAB_PORT:-7400}"; }
  lab_pid=$!
  trap stop_lab EXIT
  read -r <&"${lab[0]}"
}

stop_lab() {
  trap - EXIT
  kill "$lab_pid"
  wait "$lab_pid" || true
}
