#!/usr/bin/env python3
"""An attached table has the fields userid and userId, and a column reads the second, which the attachment allows. `fedcat sql` and the
plugin for Spark
give its values. fedcat's connector for Trino gives those of the first, without an error.
Breaks P122 and P148.
Cause: Footer.read in engines/trino finds the field by its id, but Trino's reader has put all names in lower case, and finds a field's
chunks by that
path.
In the control, the first field is named legacy.
"""

import pyarrow
from rig import CONTROL, Trino, create, fedcat, judge, plain_table, sql, start_catalog

start_catalog()
trino = Trino()
owner = plain_table("visits", pyarrow.table({"id": [1], "legacy" if CONTROL else "userid": [7], "userId": [8]}))
create("t.visits", {"id": "long", "userId": "long"})
fedcat("table", "attach-iceberg", "t.visits", owner.metadata_location)
assert sql("SELECT userId FROM t.visits") == [["8"]]
judge("userId in Trino", [["8"]], trino("SELECT userId FROM fedcat.t.visits"))
