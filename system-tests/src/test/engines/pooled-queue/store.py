"""A durable lease store with one HTTP route for each operation. The arguments select its options; see README.md."""

import json
import os
import sys
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Event, Lock
from typing import Any

LEASE_SECONDS = 3.0
IDLE_TIMEOUT_SECONDS = 1.5
OPTIONS = set(sys.argv[1:])
FILE = Path(os.environ["EFFECTCERT_DATA_DIRECTORY"]) / "workflows.json"

rows: dict[str, dict[str, Any]] = json.loads(FILE.read_text()) if FILE.exists() else {}
host_expiries: dict[str, float] = {}
poll_ends: dict[str, Event] = {}
lock = Lock()


def has_expired(row: dict[str, Any]) -> bool:
    expiry = host_expiries.get(row["host"], row["expiry"]) if "host-lease" in OPTIONS else row["expiry"]
    return bool(expiry < time.time())


def execute_operation(operation: str, request: dict[str, Any]) -> Any:
    row = rows.get(request.get("id", ""))
    expiry = time.time() + LEASE_SECONDS
    match operation:
        case "insert" if row is None:
            workflow = request["workflow"]
            row = {"workflow": workflow, "index": 0, "owner": None, "host": "", "expiry": expiry}
            rows[request["id"]] = row | {"completed": False, "waiting": workflow["awaitsDispatch"]}
        case "status" if row:
            return {"completed": row["completed"]}
        case "claim" if row and not row["completed"] and (row["owner"] in (None, request["owner"]) or has_expired(row)):
            row.update(owner=request["owner"], host=request["host"], expiry=expiry, waiting=False)
            return row
        case "renew" if row and row["owner"] == request["owner"]:
            row["expiry"] = expiry
        case "complete" if row and row["owner"] == request["owner"]:
            index = request["index"] + 1
            row.update(index=index, expiry=expiry, completed=index == len(row["workflow"]["steps"]))
            return True
        case "heartbeat":
            host_expiries[request["host"]] = expiry
        case "expired":
            active_rows = {id_: row for id_, row in rows.items() if not row["completed"] and not row["waiting"]}
            return [id_ for id_, row in active_rows.items() if row["host"] != request["host"] and has_expired(row)]
        case "end-poll":
            poll_ends[request["host"]].set()
    return None


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    timeout = IDLE_TIMEOUT_SECONDS if "idle-timeout" in OPTIONS else None

    def do_POST(self) -> None:
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        operation = self.path.lstrip("/")
        if operation == "long-poll":
            poll_ends[request["host"]] = end = Event()
            end.wait()
            self.close_connection = True
            return
        with lock:
            body = json.dumps(execute_operation(operation, request)).encode()
            if operation in ("insert", "claim", "renew", "complete"):
                FILE.with_suffix(".new").write_text(json.dumps(rows))
                FILE.with_suffix(".new").replace(FILE)
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))


class Server(ThreadingHTTPServer):
    request_queue_size = 1024


Server(("127.0.0.1", int(os.environ["EFFECTCERT_PORT"])), Handler).serve_forever()
