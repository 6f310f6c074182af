import copy
import itertools
import os
import re
import subprocess
import sys
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from fedcat import CatalogError, Client, Refused, Saved, Unavailable, Unknown

from .cluster import PATIENCE, ROOT, Cluster, Wiretap, eventually

NAMES = (f"jobs.events_{number}" for number in itertools.count())


def create(table: str) -> dict:
    return {
        "type": "create_table",
        "table": table,
        "columns": [{"name": "event_id", "type": "long", "key": True}],
        "sources": [{"name": "log", "kind": "log", "location": f"/stores/{table}", "lanes": 2}],
    }


class ClientTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = Cluster()
        cls.addClassCleanup(cls.cluster.close)

    def setUp(self):
        self.client = Client(self.cluster.urls, timeout=PATIENCE)
        self.table = next(NAMES)
        self.client.commit(create(self.table)).or_raise()

    def publish(self, claim, start: int) -> dict:
        ranges = [{"lane": 0, "from": start, "to": start + 1}]
        return {"type": "publish", "table": self.table, "source": "log", "token": claim.token, "ranges": ranges}

    def published(self, cut=None) -> int:
        return len((cut or self.client.cut(self.table)).tables[self.table].sources["log"].lanes()[0])

    def assert_fails(self, code: str, call):
        with self.assertRaises(CatalogError) as caught:
            call()
        self.assertEqual(caught.exception.code, code)

    def test_the_example_in_the_readme_runs(self):
        self.client.commit(create("tidewater.shipment_events")).or_raise()
        example = re.search(r"```python\n(.*?)```", (ROOT / "python/README.md").read_text(), re.DOTALL)[1]
        environment = {**os.environ, "FEDCAT_URL": self.cluster.urls}
        output = subprocess.check_output([sys.executable, "-c", example], cwd=ROOT / "python", env=environment, text=True)
        self.assertIn("saved as version", output)

    def test_a_repeated_cut_is_conditional_and_a_shared_one_is_compressed(self):
        def last_reply_of(call) -> tuple:
            tap.replies.clear()
            return call(), b"".join(tap.replies).lower()

        tap = Wiretap(self.cluster.urls.split(",")[0])
        self.addCleanup(tap.close)
        client = Client(tap.url, timeout=PATIENCE)
        first = client.cut(self.table)
        tables = copy.deepcopy(first.tables)
        first.table.columns.clear()
        self.client.commit(create(next(NAMES))).or_raise()

        again, reply = last_reply_of(lambda: client.cut(self.table))
        self.assertTrue(reply.startswith(b"http/1.1 304"), reply)
        self.assertEqual((again.version, again.tables), (first.version + 1, tables))
        self.assertGreater(again.pin_remaining(), 500)

        others, reply = last_reply_of(lambda: Client(tap.url, timeout=PATIENCE).cut(self.table))
        self.assertIn(b"content-encoding: gzip", reply)
        self.assertEqual(others.tables, tables)

        with self.client.claim(self.table, "log", "write") as claim:
            self.client.commit(self.publish(claim, 0)).or_raise()
        self.assertEqual(self.published(client.cut(self.table)), 1)

    def test_an_added_column_begins_where_each_lane_ended(self):
        def add(column: str):
            schema_id = self.client.cut(self.table).table.schema_id
            edits = [{"op": "add", "column": column, "type": "string"}]
            self.client.commit({"type": "alter", "table": self.table, "schema_id": schema_id, "edits": edits}).or_raise()

        with self.client.claim(self.table, "log", "write") as claim:
            for start, column in enumerate(["port", "status"]):
                self.client.commit(self.publish(claim, start)).or_raise()
                add(column)
            add("note")
        log = self.client.cut(self.table).table.sources["log"]
        self.assertEqual([log.first_positions(0), log.first_positions(1)], [{2: 1, 3: 2, 4: 2}, {2: 0, 3: 0, 4: 0}])

    def test_a_commit_to_two_tables_is_one_version(self):
        other = next(NAMES)
        with self.client.claim(self.table, "log", "write") as claim:
            version = self.client.commit(self.publish(claim, 0), create(other)).or_raise()["version"]
        cut = self.client.cut(self.table, other)
        self.assertEqual([table.changed_at for table in cut.tables.values()], [version, version])
        self.assertTrue(600 - PATIENCE < cut.pin_remaining() < 600)

    def test_mistakes_raise_with_their_codes(self):
        self.assert_fails("unknown_table", lambda: self.client.cut("no.such"))
        self.assert_fails("malformed", lambda: self.client.cut(f"{self.table}&pin=smuggled"))
        self.assert_fails("malformed", lambda: self.client.commit({"type": "nonsense"}))

    def test_a_claim_that_was_taken_over_is_lost_and_its_commit_refused(self):
        with self.client.claim(self.table, "log", "write", ttl=6) as stale:
            self.assert_fails("claim_held", lambda: self.client.claim(self.table, "log", "write", lanes="0"))
            with self.client.claim(self.table, "log", "write", force=True):
                outcome = self.client.commit(self.publish(stale, 0))
                self.assertTrue(stale.lost.wait(PATIENCE))
        self.assertIsInstance(outcome, Refused)
        self.assertEqual((outcome.code, self.published()), ("claim_ended", 0))

    def test_a_claim_and_a_pin_outlive_their_lifetimes_until_released(self):
        with self.client.claim(self.table, "log", "write", ttl=5) as claim, self.client.pin("a job & more", ttl=5) as pin:

            def clock_ms():
                return int(self.client.new_request_id().partition("-")[0])

            expiry_ms = clock_ms() + 6000
            eventually(lambda: clock_ms() > expiry_ms)
            self.assertIsInstance(self.client.commit(self.publish(claim, 0)), Saved)
            self.assertEqual(self.published(), 1)
            self.assertEqual(self.published(self.client.cut(self.table, pin=pin.name)), 0)
        self.assert_fails("unknown_pin", lambda: self.client.cut(self.table, pin=pin.name))
        self.assert_fails("claim_ended", self.client.commit(self.publish(claim, 1)).or_raise)

    def test_a_commit_whose_reply_is_lost_is_saved_once(self):
        tap = Wiretap(self.cluster.leader()["url"])
        self.addCleanup(tap.close)
        version = Client(tap.url, timeout=PATIENCE).commit(create(next(NAMES))).or_raise()["version"]
        self.assertIn(b'"version":%d' % version, tap.lost_reply)

    def test_a_credential_is_not_sent_in_the_clear(self):
        tap = Wiretap(self.cluster.leader()["url"])
        self.addCleanup(tap.close)
        Client(tap.url, credential="secret", timeout=PATIENCE).cut(self.table)
        self.assertIn(b"/v1/cut", tap.requests[0])
        self.assertNotIn(b"secret", b"".join(tap.requests))

    def test_one_node_is_enough_to_find_the_others(self):
        leader = self.cluster.leader()
        client = Client(leader["url"], timeout=PATIENCE)
        client.cut(self.table)
        with self.cluster.frozen(leader):
            self.assertIsInstance(client.commit(create(next(NAMES))), Saved)

    def test_without_a_majority_no_cut_is_served_and_a_commit_is_unknown_until_it_is_sent_again(self):
        hasty = Client(self.cluster.urls, name="job", timeout=3)
        request_id = self.client.new_request_id()
        change = create(next(NAMES))
        with self.cluster.frozen(*self.cluster.nodes()[1:]):
            self.assertRaises(Unavailable, hasty.cut, self.table)
            outcome = hasty.commit(change, request_id=request_id)
        self.assertIsInstance(outcome, Unknown)
        patient = Client(self.cluster.urls, name="job", timeout=PATIENCE)
        self.assertIsInstance(patient.commit(change, request_id=outcome.request_id), Saved)

    def test_cuts_keep_their_order_and_every_commit_applies_once_while_the_leader_is_killed(self):
        saved = [0]
        newest = [0]
        done = threading.Event()

        def write(claim):
            while not done.is_set():
                self.client.commit(self.publish(claim, saved[0])).or_raise()
                saved[0] += 1

        def read():
            while not done.is_set():
                saved_before, newest_before = saved[0], newest[0]
                cut = self.client.cut(self.table)
                self.assertGreaterEqual(cut.version, newest_before)
                self.assertGreaterEqual(self.published(cut), saved_before)
                newest[0] = cut.version
                time.sleep(0.005)

        with self.client.claim(self.table, "log", "write", ttl=PATIENCE) as claim, ThreadPoolExecutor(5) as pool:
            jobs = [pool.submit(write, claim), *(pool.submit(read) for _ in range(4))]
            try:
                with self.cluster.killed(self.cluster.leader()):
                    goal = saved[0] + 50
                    eventually(lambda: saved[0] > goal or any(job.done() for job in jobs))
            finally:
                done.set()
            for job in jobs:
                job.result()
        self.assertEqual(self.published(), saved[0])

    def test_a_pin_that_has_expired_is_not_taken_for_a_later_one_of_its_name(self):
        first = self.client.pin("shared-name", ttl=0.1)
        first.stop_renewing()

        def has_expired() -> bool:
            try:
                return not self.client.cut(self.table, pin="shared-name")
            except CatalogError:
                return True

        eventually(has_expired)
        with self.client.pin("shared-name") as second:
            self.assertRaisesRegex(CatalogError, "unknown_pin", self.client.cut, self.table, pin=first.name)
            self.assertIsInstance(first.release(), Refused)
            self.assertEqual(self.client.cut(self.table, pin=second.name).version, second.version)

    def test_a_cluster_that_has_gone_back_is_not_believed(self):
        young = Cluster("--nodes", "1")
        self.addCleanup(young.close)
        Client(young.urls, timeout=PATIENCE).commit(create(self.table)).or_raise()
        self.client.commit(create(next(NAMES))).or_raise()
        client = Client(f"{self.cluster.urls},{young.urls}", timeout=PATIENCE)
        client.cut(self.table)
        with self.cluster.frozen(*self.cluster.nodes()), self.assertRaisesRegex(Unavailable, "replaced"):
            client.cut(self.table)
