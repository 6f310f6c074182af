import os
import unittest
from unittest.mock import patch

from fedcat import CatalogError, Client, Unavailable, Unknown

from .cluster import PATIENCE, Cluster, fedcat
from .test_client import create


class SecurityTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = Cluster("--nodes", "1", "--secured")
        cls.addClassCleanup(cls.cluster.close)
        cls.ca_file = cls.cluster.exports["FEDCAT_CA_FILE"]
        with patch.dict(os.environ, cls.cluster.exports):
            Client(timeout=PATIENCE).commit(create("jobs.events")).or_raise()
            cls.reader = fedcat("key", "create", "reader").strip()
            fedcat("grant", "add", "reader", "read", "jobs")

    def client(self, credential: str) -> Client:
        return Client(self.cluster.urls, credential=credential, ca_file=self.ca_file, timeout=PATIENCE)

    def test_a_credential_does_what_it_was_granted_and_no_more(self):
        client = self.client(self.reader)
        self.assertEqual(client.cut("jobs.events").table.name, "jobs.events")
        with self.assertRaisesRegex(CatalogError, "^forbidden"):
            client.commit(create("jobs.other"))
        self.assertIsInstance(client.commit(create("jobs.other"), request_id=client.new_request_id()), Unknown)

    def test_a_wrong_credential_is_an_error_but_leaves_a_retry_unknown(self):
        stranger = self.client("wrong")
        with self.assertRaisesRegex(CatalogError, "^unauthenticated"):
            stranger.commit(create("jobs.other"))
        self.assertIsInstance(stranger.commit(create("jobs.other"), request_id="0-sent-before"), Unknown)

    def test_a_node_of_an_unknown_authority_is_not_believed(self):
        with self.assertRaises(Unavailable):
            Client(self.cluster.urls, credential=self.reader, timeout=2).cut("jobs.events")
