name: mesh
guarantee: exactly-once
files: [engine.py, mesh.py]
timings: {takeoverTimeout: 1500ms, recoveryDeadline: 10s, ackTimeout: 1s, redeliveryHorizon: 5s}
host:
  command: [python3, mesh.py, host]
services:
  - name: store
    command: [python3, engine.py, store]
    claimLink: true
  - name: mesh
    replicas: 3
    ports: {peer: 80, client: 50051}
    command: [python3, mesh.py, member]
    startTimeout: 30s
