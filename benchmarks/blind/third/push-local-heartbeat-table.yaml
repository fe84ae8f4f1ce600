name: push-local-heartbeat-table
guarantee: effectively-once
assignment: server
ownership: lease
files: [third_set, effectcert]
timings:
  takeoverTimeout: 1500ms
  recoveryDeadline: 10s
  ackTimeout: 1s
  redeliveryHorizon: 5s
host:
  command: [/usr/bin/python3, -m, third_set, push_local_heartbeat_table, host]
services:
  - {name: store, builtIn: postgresql, arguments: [third_set/schema.sql]}
  - name: server
    replicas: 2
    ports: {client: 24080}
    command: [/usr/bin/python3, -m, third_set, push_local_heartbeat_table, server]
    claimLink: true
