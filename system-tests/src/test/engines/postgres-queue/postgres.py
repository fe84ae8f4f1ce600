"""A minimal PostgreSQL driver. Like node-postgres, it closes its end as soon as it has read a FATAL error."""

import socket
import struct
from threading import Lock

PROTOCOL_VERSION = 3 << 16
CANCEL_REQUEST_CODE = 1234 << 16 | 5678


class DatabaseError(Exception):
    pass


class Connection:
    """Connects on demand, and again after a failure. Thread-safe."""

    def __init__(self, port):
        self._address = ("127.0.0.1", port)
        self._socket = None
        self._backend_key = b""
        self._lock = Lock()

    def fetch_rows(self, statement):
        with self._lock:
            try:
                if self._socket is None:
                    self._open_socket()
                body = statement.encode() + b"\0"
                self._socket.sendall(b"Q" + struct.pack("!i", len(body) + 4) + body)
                return self._read_reply()
            except (OSError, DatabaseError):
                self.close()
                raise

    def cancel_statement(self):
        """Send a CancelRequest, and wait for the server to close its connection."""
        with socket.create_connection(self._address) as cancellation:
            cancellation.sendall(struct.pack("!ii", 16, CANCEL_REQUEST_CODE) + self._backend_key)
            cancellation.recv(1)

    def close(self):
        if self._socket is not None:
            self._socket.close()
            self._socket = None

    def _open_socket(self):
        self._socket = socket.create_connection(self._address)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        body = struct.pack("!i", PROTOCOL_VERSION) + b"user\0engine\0\0"
        self._socket.sendall(struct.pack("!i", len(body) + 4) + body)
        self._read_reply()

    def _read_reply(self):
        rows = []
        while True:
            kind, length = struct.unpack("!ci", self._read_bytes(5))
            body = self._read_bytes(length - 4)
            if kind == b"Z":
                return rows
            if kind == b"E":
                raise DatabaseError(body.replace(b"\0", b" ").decode())
            if kind == b"K":
                self._backend_key = body
            elif kind == b"D":
                rows.append(decode_row(body))

    def _read_bytes(self, count):
        data = self._socket.recv(count, socket.MSG_WAITALL) if count else b""
        if len(data) < count:
            raise ConnectionError("the server closed the connection")
        return data


def decode_row(body):
    """Return the values of a DataRow, none of which may be NULL."""
    values, offset = [], 2
    while offset < len(body):
        (length,) = struct.unpack_from("!i", body, offset)
        values.append(body[offset + 4 : offset + 4 + length].decode())
        offset += 4 + length
    return values
