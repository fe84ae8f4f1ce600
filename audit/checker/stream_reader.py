"""Decodes one evidence stream, as harness/evidence/README.md specifies it."""

import hashlib
import io
import json
import struct
from dataclasses import dataclass
from typing import NamedTuple

from audit.checker.crc32c import compute_crc32c
from audit.engine.settings import JsonObject

BATCH_HEADER = struct.Struct(">QIQQ?32s")
CRC_LENGTH = 4
ATTEMPT_KIND = 1
EVENT_KIND = 2
CELL_FLAG = 16


class StreamFormatError(Exception):
    pass


class Attempt(NamedTuple):
    """The fields that both a host's request and the evidence contain."""

    host: int
    incarnation: int
    logical_id: str
    delivery_id: str
    execution_id: str
    payload: str

    @classmethod
    def from_request(cls, host: int, incarnation: int, body: JsonObject) -> "Attempt":
        return cls(host, incarnation, *(body[key] for key in ("logicalId", "deliveryId", "executionId", "payload")))


@dataclass(frozen=True)
class EvidenceRecord:
    agent: int
    sequence: int
    time_ns: int
    type_name: str
    event: JsonObject
    attempt: Attempt | None = None
    # None in the main deployment.
    cell: int | None = None


@dataclass
class Stream:
    records: list[EvidenceRecord]
    chain_hash: bytes
    batch_count: int = 0
    is_closed: bool = False


class RecordDecoder(io.BytesIO):
    def read_record(self) -> EvidenceRecord:
        kind = self._read_bytes(1)[0]
        header = self._read_varint(), self._read_varint(), self._read_varint()
        cell = self._read_varint() if kind & CELL_FLAG else None
        kind &= ~CELL_FLAG
        if kind == EVENT_KIND:
            type_name = self._read_string()
            return EvidenceRecord(*header, type_name, json.loads(self._read_bytes(self._read_varint())), cell=cell)
        if kind != ATTEMPT_KIND:
            raise StreamFormatError(f"unknown record kind {kind}")
        step, host, incarnation = self._read_varint(), self._read_varint(), self._read_varint()
        attempt = Attempt(host, incarnation, *(self._read_string() for _ in range(4)))
        return EvidenceRecord(*header, "Attempt", {"step": step}, attempt, cell)

    def _read_bytes(self, length: int) -> bytes:
        content = self.read(length)
        if len(content) != length:
            raise StreamFormatError(f"a field of {length} bytes exceeds its batch")
        return content

    def _read_varint(self) -> int:
        value = shift = 0
        while True:
            byte = self._read_bytes(1)[0]
            value |= (byte & 0x7F) << shift
            if byte < 0x80:
                return (value >> 1) ^ -(value & 1)
            shift += 7

    def _read_string(self) -> str:
        length = self._read_varint()
        return self._read_bytes(abs(length)).decode("utf-16-be" if length < 0 else "latin-1", "surrogatepass")


def decode_stream(content: bytes, run_id: str, stream_name: str) -> Stream:
    stream = Stream([], hashlib.sha256(f"{run_id}/{stream_name}".encode()).digest())
    offset = 0
    while offset < len(content):
        if stream.is_closed or len(content) - offset < BATCH_HEADER.size:
            raise StreamFormatError(f"{len(content) - offset} bytes follow the last batch")
        stored_offset, length, _, number, stream.is_closed, previous_hash = BATCH_HEADER.unpack_from(content, offset)
        if (stored_offset, number, previous_hash) != (offset, stream.batch_count, stream.chain_hash):
            raise StreamFormatError(f"the batch at offset {offset} does not continue the hash chain")
        batch = content[offset : offset + length]
        if length <= BATCH_HEADER.size or compute_crc32c(batch[:-CRC_LENGTH]) != int.from_bytes(batch[-CRC_LENGTH:]):
            raise StreamFormatError(f"the batch at offset {offset} has a wrong length or checksum")
        body = batch[BATCH_HEADER.size : -CRC_LENGTH]
        decoder = RecordDecoder(body)
        while decoder.tell() < len(body):
            stream.records.append(decoder.read_record())
        stream.chain_hash = hashlib.sha256(batch).digest()
        stream.batch_count += 1
        offset += length
    return stream
