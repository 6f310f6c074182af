"""PyIceberg and Polars leave out the rows that statements have deleted or replaced, also when they only count."""

import unittest

import polars as pl
import rig
from pyiceberg.catalog import load_catalog
from pyiceberg.table import StaticTable


class EditedTest(unittest.TestCase):
    def test_dead_rows_are_hidden_in_files_and_in_the_log(self) -> None:
        shared = rig.shared()
        table = shared.create("edited", {"id": "long", "port": "string"})
        shared.ingest(table, ({"id": n, "port": "Busan"} for n in range(20)))
        shared.drain(table, "log", "files")
        shared.ingest(table, ({"id": n, "port": "Busan"} for n in range(20, 40)))
        ports = {n: "Busan" for n in range(40)}
        for last_digit in (0, 7):
            shared.run("sql", f"DELETE FROM {table} WHERE id % 10 = {last_digit}")
            shared.run("sql", f"UPDATE {table} SET port = 'Tema' WHERE id % 10 = {last_digit + 1}")
            ports = {n: "Tema" if n % 10 == last_digit + 1 else port for n, port in ports.items() if n % 10 != last_digit}

            loaded = shared.front.load_table(table)
            scan = pl.scan_iceberg(loaded)
            for read in (loaded.scan().to_arrow(), scan.collect().to_arrow()):
                self.assertEqual(sorted((row["id"], row["port"]) for row in read.to_pylist()), sorted(ports.items()))
            self.assertEqual(loaded.scan().count(), len(ports))
            self.assertEqual(scan.select(pl.len()).collect().item(), len(ports))
            self.assertEqual(loaded.scan("id = 10").to_arrow().num_rows, 0)
            self.assertEqual(scan.filter(pl.col("id") == 10).collect().height, 0)

    def test_polars_reads_position_deletes_of_many_files(self) -> None:
        shared = rig.shared()
        table = shared.create("masked", {"id": "long", "berth": "int"}, partition_by=["berth"])
        rows = "".join(f"{n},{n % 12}\n" for n in range(24_000))
        shared.run("load", table, "--format", "csv", "-", stdin="id,berth\n" + rows)
        shared.run("sql", f"DELETE FROM {table} WHERE id < 12")

        # A corrected row store has them without this header, but only until a renderer has rewritten its files.
        front = load_catalog("older", type="rest", uri=shared.url, **{"header.fedcat-format-version": "2"})
        ids = pl.scan_iceberg(front.load_table(table)).collect()["id"]
        self.assertEqual(sorted(ids), list(range(12, 24_000)))

    def test_the_stores_own_metadata_is_refused_with_the_reason(self) -> None:
        shared = rig.shared()
        table = shared.create("closed", {"id": "long"})
        shared.ingest(table, ({"id": n} for n in range(100)))
        shared.drain(table, "log", "files")
        shared.run("sql", f"DELETE FROM {table} WHERE id = 7")
        shared.run("folder", table, "--once")

        files = (shared.dir / table.removeprefix("t.")).glob("files/fedcat/*/metadata/*.metadata.json")
        plain = StaticTable.from_metadata(str(max(files, key=lambda file: file.stat().st_mtime)))
        for read in (plain.scan().count, lambda: pl.scan_iceberg(plain).collect()):
            self.assertRaisesRegex(Exception, "has-deleted-rows--query-it-through-fedcat", read)

    def test_changes_are_written_as_parquet(self) -> None:
        shared = rig.shared()
        table = shared.create("followed", {"id": "long"})
        shared.ingest(table, [{"id": 7}])
        shared.run("changes", "--advance", table, shared.dir / "followed.cursor", "--parquet", shared.dir / "followed.parquet")
        self.assertEqual(pl.read_parquet(shared.dir / "followed.parquet").rows(), [(7,)])
