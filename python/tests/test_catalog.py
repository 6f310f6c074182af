"""A client talks to one catalog, whoever listens at its addresses."""

import json
import threading
import time
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest import mock

from fedcat import CatalogError, Client, Saved, Unavailable, Unknown

OWN = "00000000000000aa-0"
COPY = "00000000000000aa-17"
OTHER = "00000000000000bb-0"


class Node(ThreadingHTTPServer):
    """Answers as a node of the catalog `tag` does. With none, it waits for a majority."""

    def __init__(self, tag: str | None, delay: float = 0):
        super().__init__(("127.0.0.1", 0), Handler)
        self.tag, self.delay, self.has_majority, self.commits = tag, delay, True, 0
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, args=[0.01], daemon=True).start()

    def handle_error(self, *unused):
        """A client hangs up on a slow node."""


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        node = self.server
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        time.sleep(node.delay)
        meant = self.headers.get("Fedcat-Catalog", "?")
        if node.tag and meant not in ("?", node.tag):
            self.answer(421, node.tag if meant[:16] == node.tag[:16] else None, code="other_catalog", message="")
        elif not (node.tag and node.has_majority):
            self.answer(503, node.tag, code="unavailable", message="no majority")
        elif self.command == "POST":
            node.commits += 1
            self.answer(200, node.tag, outcome="saved", receipt={})
        else:
            self.answer(200, node.tag, clock_ms=1, version=1, pinned_for_ms=1, tables=[])

    do_POST = do_GET

    def answer(self, status: int, tag: str | None, **body):
        self.send_response(status)
        self.send_header("ETag", "any")
        if tag:
            self.send_header("Fedcat-Catalog", tag)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())

    def log_message(self, *unused):
        pass


class OwnCatalogTest(unittest.TestCase):
    def client(self, *nodes: Node, timeout: float = 1) -> Client:
        for node in nodes:
            self.addCleanup(node.server_close)
            self.addCleanup(node.shutdown)
        return Client(",".join(node.url for node in nodes), timeout=timeout)

    def test_a_new_client_believes_most_of_its_addresses_and_not_the_quickest(self):
        other = Node(OTHER)
        client = self.client(other, Node(OWN, delay=0.6), Node(OWN, delay=0.6), timeout=30)
        self.assertIsInstance(client.commit(), Saved)
        self.assertEqual(other.commits, 0)

    def test_a_commit_that_was_never_sent_still_has_an_id_under_which_to_repeat_it(self):
        node = Node(OWN)
        node.has_majority = False
        client = self.client(node, timeout=0.2)
        self.assertIsNotNone(client.commit().request_id)
        self.assertEqual(node.commits, 0)

    def test_a_large_commit_is_given_time_to_arrive(self):
        node = Node(OWN)
        client = self.client(node, timeout=5)
        request_id = client.new_request_id()
        node.delay = 0.2
        with mock.patch.multiple("fedcat.nodes", FIRST_PATIENCE=0.05, LONGEST_PATIENCE=0.05):
            self.assertIsInstance(client.commit({"padding": "x" * 1_000_000}, request_id=request_id), Saved)

    def test_a_new_client_waits_for_its_own_nodes(self):
        other = Node(OTHER)
        self.assertIsInstance(self.client(other, Node(None), Node(None)).commit(), Unknown)
        self.assertEqual(other.commits, 0)

    def test_nothing_is_saved_in_a_cluster_that_took_the_address(self):
        node = Node(OWN)
        client = self.client(node)
        client.cut("any.table")
        node.tag = OTHER
        self.assertIsInstance(client.commit(), Unknown)
        self.assertEqual(node.commits, 0)

    def test_a_restored_copy_is_followed_only_once_the_old_nodes_are_gone(self):
        first, second = Node(OWN), Node(OWN)
        client = self.client(first, second)
        client.cut("any.table")
        first.tag, second.has_majority = COPY, False
        self.assertRaisesRegex(Unavailable, "replaced", client.cut, "any.table")
        second.tag, second.has_majority = COPY, True
        self.assertIsInstance(client.commit(), Unknown)
        self.assertRaisesRegex(CatalogError, "^restored", client.cut, "any.table")
        client.cut("any.table")
