name: correct-push-outbox
guarantee: exactly-once
assignment: server
files: [third_set, effectcert]
timings:
  recoveryDeadline: 10s
  ackTimeout: 1s
  redeliveryHorizon: 5s
host:
  command: [/usr/bin/python3, -m, third_set, correct_push_outbox, host]
services:
  - {name: store, builtIn: postgresql, arguments: [third_set/schema.sql]}
  - name: server
    replicas: 2
    ports: {client: 24080}
    command: [/usr/bin/python3, -m, third_set, correct_push_outbox, server]
    claimLink: true
