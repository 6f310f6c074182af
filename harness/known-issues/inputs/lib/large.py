"""A Parquet file that a load takes for large, though it is small on disk: it has an id, tons and 98 columns of nulls."""

import pyarrow
import pyarrow.parquet

COLUMNS = "id:long tons:int " + " ".join(f"c{i}:int" for i in range(98))
GROUP = 100_000


def write_large(path, rows, last_tons, **options):
    """A million rows count as 1.2 GB. Only the last row's tons can be chosen."""
    empty = {f"c{i}": pyarrow.nulls(GROUP, pyarrow.int32()) for i in range(98)}
    groups = [
        pyarrow.table({"id": range(first, first + GROUP), "tons": [1] * (GROUP - 1) + [last_tons if first + GROUP == rows else 1], **empty})
        for first in range(0, rows, GROUP)
    ]
    pyarrow.parquet.write_table(pyarrow.concat_tables(groups), path, row_group_size=GROUP, **options)
