"""Searches the stores for a value, in each file's own format."""

import glob
import gzip
import io
import os
import sqlite3

from rig import WORK, T


def _content(path):
    import fastavro
    import pyarrow.parquet

    data = open(path, "rb").read()
    if data[:4] == b"PAR1":
        return data + str(pyarrow.parquet.read_table(io.BytesIO(data)).to_pylist()).encode()
    if data[:4] == b"Obj\1":
        return str(list(fastavro.reader(io.BytesIO(data)))).encode()
    return gzip.decompress(data) if data[:2] == b"\x1f\x8b" else data


def holders(text, under):
    """The files below a directory that hold the text."""
    paths = [os.path.join(parent, name) for parent, _, names in os.walk(under) for name in names]
    return [os.path.relpath(path, under) for path in paths if text.encode() in _content(path)]


def selectable(text):
    """How many rows with the text a plain SELECT finds in the row store's databases. Free pages do not count."""
    count = 0
    for path in glob.glob(f"{WORK}/stores/{T}/rows/**/*.db", recursive=True):
        database = sqlite3.connect(f"file:{path}?mode=ro", uri=True)
        for (table,) in database.execute("SELECT name FROM sqlite_master WHERE type = 'table'").fetchall():
            count += sum(text in str(row) for row in database.execute(f'SELECT * FROM "{table}"'))
    return count
