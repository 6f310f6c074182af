#!/usr/bin/env python3
"""A process that writes only below cache/, as a front may, replaces a cached copy of a log. A query then gives its values.
Cause: only statements and workers ask who signed a cached file. Fronts cannot sign, and engines open files by their paths.
The control leaves the cache alone."""

import glob
import os

import pyarrow
import pyarrow.parquet
from rig import CONTROL, main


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


def test(rig):
    rig.up()
    rig.create("shop.orders")
    rig.ingest("shop.orders", [{"id": i, "note": "true"} for i in range(2000)])
    rig.run("renderer", "shop.orders", "--once")
    [cache] = glob.glob(rig.place("shop.orders") + "/files/fedcat/*/cache")
    if not CONTROL:
        replace_notes(cache)
    found = rig.sql("SELECT DISTINCT note FROM shop.orders")
    return found != [{"note": "true"}], f"Expected only the true note; got {found}."


main(test, 17120)
