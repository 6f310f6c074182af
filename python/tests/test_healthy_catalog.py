"""A client gets to a node that serves, whatever the nodes before it and its own threads do."""

import json
import socket
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest import mock

from fedcat import CatalogError, Client, Unavailable, Unknown
from fedcat.held import HeldClaim
from fedcat.turns import Turns

from .cluster import PATIENCE, eventually


class Node(ThreadingHTTPServer):
    """Answers with the status that `status_of` gives for a path."""

    def __init__(self, status_of, listed: str):
        super().__init__(("127.0.0.1", 0), Handler)
        self.status_of, self.listed, self.bodies = status_of, listed, []
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, args=[0.01], daemon=True).start()

    def handle_error(self, *unused):
        """A client hangs up on a slow node."""


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        if length := int(self.headers.get("Content-Length", 0)):
            self.server.bodies.append(self.rfile.read(length))
        self.send_response(self.server.status_of(self.path))
        self.send_header("ETag", "any")
        self.send_header("Fedcat-Catalog", "00000000000000aa-0")
        self.send_header("Fedcat-Nodes", self.server.listed)
        self.end_headers()
        self.wfile.write(json.dumps(dict(clock_ms=1, version=1, pinned_for_ms=1, tables=[], outcome="saved", receipt={})).encode())

    do_POST = do_GET

    def log_message(self, *unused):
        pass


class HealthyCatalogTest(unittest.TestCase):
    def node(self, status_of=lambda path: 200, listed: str = "") -> Node:
        node = Node(status_of, listed)
        self.addCleanup(node.server_close)
        self.addCleanup(node.shutdown)
        return node

    def frozen(self) -> str:
        door = socket.create_server(("127.0.0.1", 0))
        self.addCleanup(door.close)
        return f"http://127.0.0.1:{door.getsockname()[1]}"

    def test_a_node_that_refuses_still_names_the_others(self):
        replica = self.node(lambda path: 503, listed=self.node().url)
        self.assertEqual(Client(replica.url, timeout=20).cut().version, 1)

    def test_the_next_call_goes_on_where_one_that_ran_out_of_time_has_stopped(self):
        statuses = iter([200])
        first = self.node(lambda path: next(statuses, 503), listed=f"{self.frozen()},{self.node().url}")
        client = Client(first.url, timeout=0.4)

        def is_served() -> bool:
            try:
                return client.cut().version == 1
            except Unavailable:
                return False

        eventually(is_served)
        self.assertTrue(any(is_served() for _ in range(30)))

    def test_a_read_of_the_past_waits_for_a_node_that_is_at_work(self):
        walks = []

        def walk_slowly(path: str) -> int:
            if "pin=" in path:
                walks.append(path)
                time.sleep(2.5)
            return 200

        with mock.patch("fedcat.nodes.FIRST_PATIENCE", 2), mock.patch("fedcat.nodes.LONGEST_PATIENCE", 2):
            self.assertEqual(Client(self.node(walk_slowly).url, timeout=20).cut(pin="old").version, 1)

    def test_but_not_for_one_that_is_frozen(self):
        replica = self.node(lambda path: 503, listed=f"{self.frozen()},{self.node().url}")
        self.assertEqual(Client(replica.url, timeout=20).cut(pin="old").version, 1)

    def test_threads_get_their_turns_in_order(self):
        turns, order = Turns(), []

        def take(number: int):
            with turns.mine(time.monotonic() + PATIENCE):
                order.append(number)

        with ThreadPoolExecutor(20) as threads, turns.mine(time.monotonic() + PATIENCE):
            for number in range(20):
                threads.submit(take, number)
                eventually(lambda: len(turns._line) == number + 2)
        self.assertEqual(order, list(range(20)))

    def test_a_long_line_of_threads_is_served_in_time_but_never_by_an_earlier_request(self):
        arrivals = []

        def answer_from_afar(path: str) -> int:
            arrivals.append(time.monotonic())
            time.sleep(0.2)
            return 200

        def cut(unused):
            asked_at = time.monotonic()
            client.cut()
            self.assertGreater(arrivals[-1], asked_at)

        client = Client(self.node(answer_from_afar).url, timeout=20)
        with ThreadPoolExecutor(150) as threads:
            list(threads.map(cut, range(150)))

    def test_a_job_that_is_restarted_elsewhere_sends_the_same_commit(self):
        node = self.node()
        for host, process in ("one", 1), ("another", 2):
            with mock.patch("socket.gethostname", lambda: host), mock.patch("os.getpid", lambda: process):
                Client(node.url, timeout=PATIENCE).commit({"type": "any"}, request_id="1-same")
        self.assertEqual(len(set(node.bodies)), 1)

    def test_a_claim_whose_renewals_are_turned_away_for_its_lifetime_is_lost(self):
        for failure in CatalogError("forbidden", ""), CatalogError("unauthenticated", ""), KeyError("code"):
            claim = HeldClaim(mock.Mock(side_effect=failure), {"token": 1, "ttl_ms": 100})
            self.assertTrue(claim.lost.wait(20), failure)

    def test_one_error_after_a_long_outage_loses_no_claim(self):
        outage = [Unknown("1-a", False, "no majority")] * 25
        renewed = threading.Event()
        answers = iter([*outage, OSError("no credential")])

        def submit(*unused):
            answer = next(answers, None)
            if isinstance(answer, OSError):
                raise answer
            if answer is None:
                renewed.set()
            return answer or outage[0]

        with HeldClaim(submit, {"token": 1, "ttl_ms": 2000}) as claim:
            self.assertTrue(renewed.wait(20))
            self.assertFalse(claim.lost.is_set())
