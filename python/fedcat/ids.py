"""Request ids. Each begins with a reading of the catalog clock, by which the catalog forgets it."""

import os
import secrets
import threading
import time
from collections.abc import Callable

# An id made from a reading of this age still has most of its fifteen minutes.
USABLE_READING_SECONDS = 60
FIRST_STAND_IN = 900_000_000_000_000_000
STAND_INS = 100_000_000_000_000_000


class RequestIds:
    """A request that was never sent, because the clock could not be read, may get a stand-in. That has no reading until it is retried.

    Only its own client can give it one. Two clients would give it two, and the request could apply twice. So its number
    lies so far ahead of any clock that every node rejects it.
    """

    def __init__(self, read_clock: Callable[[], int]) -> None:
        self._read_clock = read_clock
        self._clock_ms = 0
        self._read_at = float("-inf")
        self._lock = threading.Lock()
        # By the process, since a fork is another client, and by the number that the stand-ins of one outage share.
        self._unread: dict[int, str] = {}
        self._readings: dict[tuple[int, str], int] = {}

    def new(self) -> str:
        return _with_nonce(self._read())

    def from_last_reading(self) -> str:
        return _with_nonce(self._clock_ms)

    def for_unsent(self) -> str:
        if time.monotonic() - self._read_at < USABLE_READING_SECONDS:
            return self.from_last_reading()
        with self._lock:
            return _with_nonce(self._unread.setdefault(os.getpid(), str(FIRST_STAND_IN + secrets.randbelow(STAND_INS))))

    def to_send(self, request_id: str) -> str | None:
        """The id itself, or always the same real id for a stand-in. None if it is another client's stand-in."""
        number, _, nonce = request_id.partition("-")
        if not (number.isdecimal() and FIRST_STAND_IN <= int(number) < FIRST_STAND_IN + STAND_INS):
            return request_id
        process = os.getpid()
        if self._unread.get(process) == number:
            clock_ms = self._read()
            with self._lock:
                if self._unread.get(process) == number:
                    self._readings[process, number] = clock_ms
                    del self._unread[process]
        reading = self._readings.get((process, number))
        return None if reading is None else f"{reading}-{nonce}"

    def _read(self) -> int:
        clock_ms = self._read_clock()
        self._clock_ms, self._read_at = clock_ms, time.monotonic()
        return clock_ms


def _with_nonce(number: int | str) -> str:
    return f"{number}-{secrets.token_hex(16)}"
