"""A lock that threads get in the order in which they asked. With `threading.Lock`, a thread can lose every race."""

import collections
import contextlib
import threading
import time

from .errors import Unavailable


class Turns:
    def __init__(self):
        self._guard = threading.Lock()
        # The first has the turn.
        self._line: collections.deque[threading.Event] = collections.deque()

    @contextlib.contextmanager
    def mine(self, deadline: float):
        turn = threading.Event()
        try:
            with self._guard:
                self._line.append(turn)
                self._line[0].set()
            if not turn.wait(deadline - time.monotonic()):
                raise Unavailable("the catalog did not answer this client's earlier cuts in time")
            yield
        finally:
            with self._guard:
                self._line.remove(turn)
                if self._line:
                    self._line[0].set()
