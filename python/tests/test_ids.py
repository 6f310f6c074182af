"""A commit that begins while the catalog clock cannot be read is retried like any other, and applies once."""

import unittest

from fedcat import Client, Saved, Unknown

from .test_catalog import OWN, Handler, Node

CLOCK_MS = 3_600_000
MEMORY_MS = 900_000


class HourOldNode(Node):
    def __init__(self) -> None:
        super().__init__(OWN)
        self.RequestHandlerClass = HourOldHandler
        self.has_majority = False
        self.readings = 0
        self.saved_ids: set[str] = set()


class HourOldHandler(Handler):
    server: HourOldNode

    def do_GET(self) -> None:
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        request_id = self.headers.get("Idempotency-Key")
        if not self.server.has_majority:
            self.answer(503, OWN, code="unavailable", message="no majority")
        elif request_id is None:
            self.server.readings += 1
            self.answer(200, OWN, clock_ms=CLOCK_MS + self.server.readings)
        elif int(request_id.partition("-")[0]) < CLOCK_MS - MEMORY_MS:
            self.answer(410, OWN, outcome="unknown", id=request_id, forgotten=True, message="too old")
        else:
            self.server.saved_ids.add(request_id)
            self.answer(200, OWN, outcome="saved", receipt={})

    do_POST = do_GET


def unknown(outcome: object) -> Unknown:
    assert isinstance(outcome, Unknown), outcome
    return outcome


class OutageIdsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.node = HourOldNode()
        self.addCleanup(self.node.server_close)
        self.addCleanup(self.node.shutdown)
        self.client = Client(self.node.url, timeout=1)

    def test_the_retry_of_a_new_clients_commit_is_saved_and_always_under_one_id(self) -> None:
        first, second = unknown(self.client.commit()), unknown(self.client.commit())
        self.assertFalse(unknown(self.client.commit(request_id=first.request_id)).forgotten)
        self.node.has_majority = True
        for outcome in (first, second, first, second):
            self.assertIsInstance(self.client.commit(request_id=outcome.request_id), Saved)
            self.client.new_request_id()
        self.assertEqual(len(self.node.saved_ids), 2)

    def test_another_client_cannot_send_it_under_a_second_id(self) -> None:
        request_id = unknown(self.client.commit()).request_id
        self.node.has_majority = True
        self.assertTrue(unknown(Client(self.node.url).commit(request_id=request_id)).forgotten)
        self.assertEqual(self.node.saved_ids, set())
