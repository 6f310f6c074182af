"""The result of one query or statement at a time."""

from collections import deque
from collections.abc import Callable, Iterable, Sequence
from itertools import islice
from typing import Any

import pyarrow as pa
from pyarrow import flight

from .errors import Error, InterfaceError, OperationalError, ProgrammingError, translating
from .values import rows_of, type_name

Row = tuple[Any, ...]
Run = Callable[[str, Sequence[Sequence[object]], bool], flight.FlightStreamReader | int]


class Cursor:
    """Rows are streamed, so a failure may follow some of them. It is then raised by every later fetch."""

    def __init__(self, run: Run):
        self.arraysize = 1
        self.rowcount = -1
        self.description: list[tuple[str, str, None, None, int | None, int | None, bool]] | None = None
        self.version: int | None = None
        """That of the last query's cut."""
        self._run: Run | None = run
        self._reader: flight.FlightStreamReader | None = None
        self._rows: deque[Row] = deque()
        self._has_begun = self._has_ended = False
        self._failure: Error | None = None

    def execute(self, sql: str, parameters: Sequence[object] | None = None) -> "Cursor":
        """Parameters are `?`, or `$1` and so on."""
        return self._start(sql, [() if parameters is None or isinstance(parameters, dict) and not parameters else parameters], False)

    def executemany(self, sql: str, runs: Iterable[Sequence[object]]) -> "Cursor":
        """A batch of `INSERT ... VALUES` is one commit, of at most 10,000 rows."""
        return self._start(sql, list(runs), True)

    def fetchone(self) -> Row | None:
        return next(self, None)

    def fetchmany(self, size: int | None = None) -> list[Row]:
        return list(islice(self, self.arraysize if size is None else size))

    def fetchall(self) -> list[Row]:
        return list(self)

    def fetch_arrow_table(self) -> pa.Table:
        """All the rows, many times as fast as `fetchall`."""
        reader = self._result()
        if self._has_begun:
            raise ProgrammingError("expected a result of which no row has been fetched")
        batches: list[pa.RecordBatch] = []
        while self._read(batches.append):
            pass
        return pa.Table.from_batches(batches, reader.schema)

    def __iter__(self) -> "Cursor":
        return self

    def __next__(self) -> Row:
        while not self._rows:
            if not self._read(lambda batch: self._rows.extend(rows_of(batch))):
                raise StopIteration
        return self._rows.popleft()

    def cancel(self) -> None:
        """Ends the query whose rows are being fetched. Any thread may call it."""
        reader = self._reader
        if reader is not None and not self._has_ended:
            self._failure = OperationalError("the query was cancelled")
            reader.cancel()

    def close(self) -> None:
        self._forget()
        self._run = None

    def __enter__(self) -> "Cursor":
        return self

    def __exit__(self, *failure: object) -> None:
        self.close()

    def setinputsizes(self, sizes: object) -> None:
        """DB-API lets a driver ignore it."""

    def setoutputsize(self, size: object, column: object = None) -> None:
        """DB-API lets a driver ignore it."""

    def _start(self, sql: str, runs: Sequence[Sequence[object]], is_batch: bool) -> "Cursor":
        if self._run is None:
            raise InterfaceError("the cursor is closed")
        self._forget()
        result = self._run(sql, runs, is_batch)
        if isinstance(result, int):
            self.rowcount = result
            return self
        with translating():
            schema = result.schema
        self._reader = result
        self.description = [
            (field.name, type_name(field), None, None, getattr(field.type, "precision", None), getattr(field.type, "scale", None), True)
            for field in schema
        ]
        version = (schema.metadata or {}).get(b"fedcat-version")
        self.version = int(version) if version else None
        return self

    def _forget(self) -> None:
        self.cancel()
        self._reader = self._failure = self.description = self.version = None
        self._has_begun = self._has_ended = False
        self._rows.clear()
        self.rowcount = -1

    def _result(self) -> flight.FlightStreamReader:
        if self._reader is None:
            raise ProgrammingError("expected the result of a query; found none")
        if self._failure is not None:
            raise self._failure
        return self._reader

    def _read(self, take: Callable[[pa.RecordBatch], None]) -> bool:
        """It is False at the end."""
        reader = self._result()
        self._has_begun = True
        try:
            with translating():
                chunk = None if self._has_ended else next(iter(reader), None)
            if chunk is None:
                self._has_ended = True
            elif chunk.data is not None:
                take(chunk.data)
            return chunk is not None
        except BaseException as failure:
            # A later fetch would otherwise skip a batch, or take the failure for the end.
            self._failure = failure if isinstance(failure, Error) else OperationalError("an earlier fetch was interrupted")
            raise
