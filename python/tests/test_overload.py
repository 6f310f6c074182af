import contextlib
import json
import socket
import threading
import unittest
from unittest import mock

from fedcat import Client
from fedcat.nodes import LONGEST_PAUSE


class Paused(Exception):
    """Ends a call at its first pause for overload."""


def refusal(**hint) -> bytes:
    body = json.dumps({"code": "overloaded", "message": "no room", **hint})
    return f"HTTP/1.1 503 Service Unavailable\r\nretry-after: 1\r\ncontent-length: {len(body)}\r\n\r\n{body}".encode()


class OverloadTest(unittest.TestCase):
    def test_it_waits_as_long_as_the_hint_says(self):
        self.assert_pauses("http", refusal(retry_after_ms=400), 0.4)

    def test_it_waits_a_second_without_a_hint(self):
        self.assert_pauses("http", refusal(), 1)

    def test_it_waits_when_a_node_has_no_time_for_a_handshake(self):
        self.assert_pauses("https", bytes([21, 3, 3, 0, 2, 2, 80]), 0.5)

    def assert_pauses(self, scheme: str, reply: bytes, least: float):
        def refuse_all(door: socket.socket):
            while door.fileno() >= 0:
                with contextlib.suppress(OSError), door.accept()[0] as client:
                    client.recv(65536)
                    client.sendall(reply)

        def sleep(seconds: float):
            if seconds > LONGEST_PAUSE:
                raise Paused(seconds)

        with socket.create_server(("127.0.0.1", 0)) as door, mock.patch("time.sleep", sleep):
            threading.Thread(target=refuse_all, args=[door], daemon=True).start()
            with self.assertRaises(Paused) as paused:
                Client(f"{scheme}://127.0.0.1:{door.getsockname()[1]}", timeout=60).cut("any.table")
        self.assertTrue(least <= paused.exception.args[0] <= 2 * least, paused.exception)
