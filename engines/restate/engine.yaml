name: restate
version: 1.8.1
guarantee: effectively-once
assignment: server
files: [host.js, member.js, balancer.js, effectcert.js, restate.toml, package.json, node_modules]
timings:
  # The server closes a connection whose ping has had no answer for 2 s.
  sessionTimeout: 1.5s
  recoveryDeadline: 15s
  ackTimeout: 1s
  redeliveryHorizon: 8s
host:
  command: [node, host.js]
  environment: {RESTATE_LOGGING: WARN, ENDPOINT_PORT: 9080}
services:
  - name: server
    replicas: 3
    ports: {ingress: 8080, fabric: 5122}
    command: [node, member.js]
    environment: {ENDPOINT_PORT: 9080}
    claimLink: true
