"""The calls to one SQL server."""

import ipaddress
import json
import os
import re
import uuid
from collections.abc import Sequence
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pyarrow as pa
from pyarrow import flight

from ..credentials import current_credential
from . import messages
from .cursor import Cursor
from .errors import InterfaceError, NotSupportedError, ProgrammingError, translating
from .values import batch_of

# Only the server says what a text is. This spares the others the calls that ask.
_MAY_CHANGE_ROWS = re.compile(r"\b(update|delete|insert)\b", re.IGNORECASE)

# They end the wait for a server that has vanished. Servers and proxies close a connection that pings more often.
_KEEP_ALIVE = [("grpc.keepalive_time_ms", 330_000), ("grpc.keepalive_timeout_ms", 20_000), ("grpc.http2.max_pings_without_data", 0)]


class Connection:
    """There are no transactions. Each query reads one fresh cut, and each statement is saved at once.

    `url` is grpc://HOST:PORT or grpc+tls://HOST:PORT. It, `credential` and `ca_file` default to what the command's variables say.
    `namespace` is that of the tables that a query names without one. `version` makes every query read that retained version.
    `autocommit` allows UPDATE, DELETE and INSERT, which no rollback undoes. `timeout` limits each call, in seconds.
    """

    def __init__(
        self,
        url: str | None = None,
        *,
        credential: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        namespace: str | None = None,
        version: int | None = None,
        autocommit: bool = False,
        timeout: float | None = None,
    ):
        url = url or os.environ.get("FEDCAT_SQL_URL", "").split(",")[0]
        if not re.fullmatch(r"grpc(\+tls)?://[\w.\[\]:-]+:\d+/?", url):
            raise InterfaceError("expected a SQL server as grpc://HOST:PORT or grpc+tls://HOST:PORT, here or in FEDCAT_SQL_URL")
        has_tls = url.startswith("grpc+tls:")
        if not has_tls and not _is_loopback(urlsplit(url).hostname or ""):
            if credential:
                raise InterfaceError("a credential is sent only over TLS, or on loopback. Use grpc+tls://")
            credential = ""
        self.namespace = namespace
        self.version = version
        self.autocommit = autocommit
        self.timeout = timeout
        self._credential = credential
        ca_file = has_tls and (ca_file or os.environ.get("FEDCAT_CA_FILE")) or None
        with translating():
            roots = Path(ca_file).read_bytes() if ca_file else None
            self._open: flight.FlightClient | None = flight.FlightClient(url, tls_root_certs=roots, generic_options=_KEEP_ALIVE)

    def cursor(self) -> Cursor:
        self._client()
        return Cursor(self._run)

    def execute(self, sql: str, parameters: Sequence[object] | None = None) -> Cursor:
        return self.cursor().execute(sql, parameters)

    def commit(self) -> None:
        """Nothing ever waits for it."""
        self._client()

    def rollback(self) -> None:
        """Nothing ever waits for it. That is why statements need `autocommit`."""
        self._client()

    def close(self) -> None:
        client, self._open = self._open, None
        if client is not None:
            client.close()

    def __enter__(self) -> "Connection":
        return self

    def __exit__(self, *failure: object) -> None:
        self.close()

    def namespaces(self) -> list[str]:
        """Those in which the caller may read a table."""
        return [row["db_schema_name"] for row in self._list("CommandGetDbSchemas", {})]

    def tables(self, namespace: str) -> list[str]:
        return [row["table_name"] for row in self._list("CommandGetTables", {2: _exactly(namespace)})]

    def columns(self, namespace: str, table: str) -> pa.Schema | None:
        """It is None if the caller sees no such table."""
        rows = self._list("CommandGetTables", {2: _exactly(namespace), 3: _exactly(table), 5: 1})
        return pa.ipc.read_schema(pa.py_buffer(rows[0]["table_schema"])) if rows else None

    def _run(self, sql: str, runs: Sequence[Sequence[object]], is_batch: bool) -> flight.FlightStreamReader | int:
        """The rows of a query, or how many a statement has changed."""
        if not is_batch and isinstance(runs[0], (tuple, list)) and not runs[0] and not _MAY_CHANGE_ROWS.search(sql):
            return self._query(sql)
        with translating():
            request = messages.pack("ActionCreatePreparedStatementRequest", {1: _encoded(sql)})
            replies = list(self._client().do_action(flight.Action("CreatePreparedStatement", request), self._options()))
        prepared = messages.unpack(replies[0].body.to_pybytes())
        columns, placeholders = (len(pa.ipc.read_schema(pa.py_buffer(prepared[n]))) if n in prepared else 0 for n in (2, 3))
        values = batch_of(runs, placeholders)
        if not columns:
            return sum(self._change(prepared[1], values) for _ in (runs if not placeholders else runs[:1]))
        if is_batch:
            raise NotSupportedError("executemany runs only statements that change rows")
        with translating():
            handle = self._put("CommandPreparedStatementQuery", prepared[1], values)[1] if placeholders else prepared[1]
            return self._stream("CommandPreparedStatementQuery", {1: handle})

    def _query(self, sql: str) -> flight.FlightStreamReader:
        """It makes its own ticket, as `fedcat sql` does, so that the query takes one call and is planned once."""
        handle = {"id": str(uuid.uuid4()), "template": "", "sql": _encoded(sql).decode(), "timesAsText": False, "prepared": False}
        with translating():
            return self._client().do_get(flight.Ticket(messages.pack("TicketStatementQuery", {1: json.dumps(handle)})), self._options())

    def _change(self, handle: bytes, values: pa.RecordBatch) -> int:
        with translating("the statement may or may not have been saved, as the table's history will show: "):
            return messages.number(self._put("CommandPreparedStatementUpdate", handle, values).get(1, b"\0"))

    def _put(self, kind: str, handle: bytes, values: pa.RecordBatch) -> dict[int, bytes]:
        command = flight.FlightDescriptor.for_command(messages.pack(kind, {1: handle}))
        writer, replies = self._client().do_put(command, values.schema, self._options())
        with writer:
            if values.num_columns:
                writer.write_batch(values)
            writer.done_writing()
            reply = replies.read()
        return messages.decode(reply.to_pybytes() if reply is not None else b"")

    def _list(self, kind: str, fields: dict[int, messages.Value]) -> list[dict[str, Any]]:
        with translating():
            return list(self._stream(kind, fields).read_all().to_pylist())

    def _stream(self, kind: str, fields: dict[int, messages.Value]) -> flight.FlightStreamReader:
        info = self._client().get_flight_info(flight.FlightDescriptor.for_command(messages.pack(kind, fields)), self._options())
        return self._client().do_get(info.endpoints[0].ticket, self._options())

    def _client(self) -> flight.FlightClient:
        if self._open is None:
            raise InterfaceError("the connection is closed")
        return self._open

    def _options(self) -> flight.FlightCallOptions:
        credential = current_credential() if self._credential is None else self._credential.strip()
        headers = {
            "authorization": credential and f"Bearer {credential}",
            "fedcat-namespace": self.namespace,
            "fedcat-version": None if self.version is None else str(self.version),
            "fedcat-autocommit": "always" if self.autocommit else None,
        }
        for name, value in headers.items():
            # gRPC would end the process.
            if value and not (value.isascii() and value.isprintable()):
                raise InterfaceError(f"expected only printable ASCII for the header {name}")
        return flight.FlightCallOptions(self.timeout, headers=[(name.encode(), value.encode()) for name, value in headers.items() if value])


def _is_loopback(host: str) -> bool:
    try:
        return host == "localhost" or ipaddress.ip_address(host).is_loopback
    except ValueError:
        return False


def _encoded(sql: str) -> bytes:
    try:
        return sql.encode()
    except UnicodeEncodeError as broken:
        raise ProgrammingError(f"expected SQL of whole characters: {broken}") from broken


def _exactly(name: str) -> str:
    return re.sub(r"([\\%_])", r"\\\1", name)
