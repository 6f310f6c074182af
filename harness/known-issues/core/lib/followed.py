"""A followed source, as `table attach-iceberg --follow` commits it. The catalog opens no store, so its files need not exist."""

from urllib.parse import quote


def source(location, rest, table, mapping):
    follow = quote(f"{rest}?warehouse=&table={table}", safe="")
    pointer = f"{location}/metadata/snap-1.avro#table=u&rows=1&crc32c=00000000&ids=&unbounded=&follow={follow}"
    return {
        "name": "history",
        "kind": "files",
        "location": location,
        "field_offset": 1_000_000,
        "mapping": mapping,
        "snapshot": {"id": 1, "metadata": pointer},
    }


def creation(table, source):
    return {
        "type": "create_table",
        "table": table,
        "sources": [source],
        "columns": [{"name": name, "type": "long"} for name in source["mapping"]],
    }
