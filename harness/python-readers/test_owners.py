"""Reading through the front leaves no trace in what PyIceberg does with other tables, though it remembers manifests by their paths."""

import json
import subprocess
import sys
import unittest

import pyarrow as pa
import rig

# A process of its own, whose cache is empty.
JOB = """
import sys, pyarrow as pa
from pyiceberg.catalog import load_catalog
_, uri, name, front, table, *steps = sys.argv
owners = load_catalog("plain", type="sql", uri=uri).load_table(name)
ids = lambda table: sorted(table.scan("port = 'Busan'").to_arrow()["id"].to_pylist())
for step in steps:
    if step == "append":
        owners.append(pa.table({"id": [3], "port": ["Busan"], "status": ["due"]}))
    else:
        print(ids(owners if step == "owner" else load_catalog("front", type="rest", uri=front).load_table(table)))
"""


class OwnersTest(unittest.TestCase):
    def setUp(self) -> None:
        self.rig = rig.shared()
        self.name = self._testMethodName[-40:].strip("_")
        rows = [pa.table({"id": [number], "port": ["Busan"], "status": ["due"]}) for number in (1, 2)]
        owners = self.rig.plain.create_table(f"plain.{self.name}_spec", rows[0].schema)
        owners.update_spec().add_identity("port").commit()
        owners = self.rig.plain.create_table(f"plain.{self.name}", owners.schema(), partition_spec=owners.spec())
        owners.append(rows[0])
        owners.update_spec().remove_field("port").add_identity("status").commit()
        owners.append(rows[1])
        self.table = self.rig.create(self.name, {"id": "long", "port": "string", "status": "string"})
        self.rig.run("table", "attach-iceberg", self.table, owners.metadata_location)

    def job(self, *steps: str) -> list[list[int]]:
        command = [sys.executable, "-c", JOB, self.rig.plain_uri, f"plain.{self.name}", self.rig.url, self.table, *steps]
        return [json.loads(line) for line in subprocess.check_output(command).splitlines()]

    def test_an_append_after_a_read_leaves_the_owners_table_whole(self) -> None:
        self.assertEqual(self.job("front", "append"), [[1, 2]])
        self.assertEqual(self.job("owner"), [[1, 2, 3]])

    def test_the_front_can_be_read_after_the_owners_table(self) -> None:
        self.assertEqual(self.job("owner", "front"), [[1, 2], [1, 2]])
