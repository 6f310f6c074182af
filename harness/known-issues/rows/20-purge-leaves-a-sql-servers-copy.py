#!/usr/bin/env python3
"""A SQL server keeps a local copy of a data file. A row of it is deleted, and `purge` succeeds while the copy still has the value.
Cause: nothing expires the copies with the retention. The control's server is never asked."""

import os
from pathlib import Path

from rig import CONTROL, PORT, WORK, T, answer, catalog, create, fedcat, ingest, move, need, run, sql, start, stop, verdict, within


def case():
    catalog("2s")
    create("id:long note:string", "log", "files")
    ingest([{"id": 1, "note": "a-secret-note"}, {"id": 2, "note": "plain"}])
    move()
    os.mkdir(WORK + "/server")
    address, options = f"127.0.0.1:{PORT + 3}", f"-Xmx512m -Djava.io.tmpdir={WORK}/server"
    server = start("sql-server", "--listen", address, "--locations", WORK + "/stores", FEDCAT_JAVA_OPTS=options)
    if not CONTROL:
        query = f"SELECT min(note) FROM {T}"
        need(within(120, lambda: answer(query, "--server", "grpc://" + address) == [["a-secret-note"]]), "the server did not answer")
    sql(f"DELETE FROM {T} WHERE id = 1")
    fedcat("purge", T, "--wait")
    files = [path for path in Path(WORK, "server").rglob("*") if path.is_file()]
    left = [path.name for path in files if b"a-secret-note" in path.read_bytes()]
    stop(server)
    return verdict(not left, "no file of the server with the value", left)


run(case)
