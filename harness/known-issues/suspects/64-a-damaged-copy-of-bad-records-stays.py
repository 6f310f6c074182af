#!/usr/bin/env python3
"""A file of bad records has two copies. One that is damaged at its full length is never written again, so a second fault loses the
records. Cause: the collector compares only their lengths. The control's copy is cut short."""

import glob
from pathlib import Path

from common import CONTROL, WORK, Cluster, bug, cannot_tell, definition, files, fine, log

WRITER, STRICT = "shop.writer", "shop.strict"
cluster = Cluster("catalog", 2460)
cluster.commit(definition(WRITER, "n:string", log()))
cluster.commit(definition(STRICT, "n:int", log(bad_records="set_aside"), files()))
cluster.ingest([dict(id=1, n="no number")], table=WRITER)
cluster.must("publisher", STRICT, "--once")
copies = glob.glob(WORK + "/files/**/metadata/bad-records-*", recursive=True) or cannot_tell("no record was set aside")
copy = Path(copies[0])
sound = copy.read_bytes()
copy.write_bytes(sound[:-1] if CONTROL else sound[:-1] + bytes([sound[-1] ^ 1]))
cluster.must("collector", STRICT, "--once")
if copy.read_bytes() == sound:
    fine("the copy was written again")
bug("the copy is still damaged")
