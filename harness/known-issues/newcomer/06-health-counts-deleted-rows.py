#!/usr/bin/env python3
"""Load 100 rows, delete 10 and update 5. Queries and `verify` find 90 rows, but `table health` and `fedcat_rows` go on showing 105.
It lasts until a fifth of the file is dead. The help of `table health` promises the table's "rows in each source", and
monitoring.md#the-health-of-tables names only Kafka's markers as extra. The control changes no row.
Cause: Inspector.inspectFiles and inspectLanes count stored rows, and do not subtract the dead ones.
"""

from rig import CONTROL, run, within

TABLE = "shop.orders"


def scenario(rig):
    rig.up("--heap", "256m")
    rig.create(TABLE, "files")
    rig.fedcat("load", TABLE, "-", "--format", "csv", input="id,v\n" + "".join(f"{each},a\n" for each in range(100)))
    if not CONTROL:
        rig.sql(f"DELETE FROM {TABLE} WHERE id < 10; UPDATE {TABLE} SET v = 'b' WHERE id >= 95")
    rows = rig.sql(f"SELECT count(*) AS n FROM {TABLE}")[0]["n"]
    right = within(25, lambda: rig.rows_in(TABLE, "files") == rows)
    return right, f"Expected health to show the table's {rows} rows; got {rig.rows_in(TABLE, 'files')}."


run(18260, scenario)
