#!/usr/bin/env python3
"""A process that writes only below cache/, as a front may, replaces a cached copy of a log. A stock engine then gets its values.
Cause: the front lists files that no worker has signed. To check them would not be enough: engines open files by their paths, so the
same process can replace the front's own manifest list after its reply, as on a plain Iceberg table. That is the second answer.
The control leaves the cache alone."""

import glob
import os
import shutil

import pyarrow
import pyarrow.parquet
from rig import CONTROL, WORK, create, fedcat, ingest, judge, plain_table, py_table, start_catalog, start_front


def number(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + number(value >> 7)


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return (crc ^ 0xFFFFFFFF).to_bytes(4, "big")


def entry(path, rows):
    name = os.path.basename(path).encode()
    return number(len(name)) + name + number(rows) + number(os.path.getsize(path))


def replace_notes(cache):
    [true_file], [index] = glob.glob(cache + "/files/*.parquet"), glob.glob(cache + "/indexes/*.index")
    rows = pyarrow.parquet.read_table(true_file)
    at = rows.schema.get_field_index("note")
    other_file = cache + "/files/" + os.path.basename(true_file).split(".")[0] + ".parquet"
    pyarrow.parquet.write_table(rows.set_column(at, rows.field(at), pyarrow.array(["forged"] * len(rows))), other_file)
    listing = open(index, "rb").read()[:-4]
    assert entry(true_file, len(rows)) in listing, "the index has another format"
    listing = listing.replace(entry(true_file, len(rows)), entry(other_file, len(rows)))
    open(index, "wb").write(listing + crc32c(listing))


def notes(table):
    return set(table.scan().to_arrow()["note"].to_pylist())


def with_another_list(table):
    if not CONTROL:
        shutil.copy(*(each.current_snapshot().manifest_list.removeprefix("file://") for each in (forged, table)))
    return table


forged, true = (plain_table(note, pyarrow.table({"id": [1], "note": [note]})) for note in ("forged", "true"))
print("On a plain Iceberg table:", notes(with_another_list(true)))
start_catalog()
create("shop.orders", {"id": "long", "note": "string"})
ingest("shop.orders", [{"id": i, "note": "true"} for i in range(2000)])
fedcat("renderer", "shop.orders", "--once")
[directory] = glob.glob(f"{WORK}/**/fedcat/*/cache", recursive=True)
if not CONTROL:
    replace_notes(directory)
front = start_front()
answers = [notes(py_table(front, "shop.orders")), notes(with_another_list(py_table(front, "shop.orders")))]
judge("the notes", [{"true"}] * 2, answers)
