"""As a program, it makes the tables and the keys: `ana` may read the namespace shop, and `ed` may also edit it."""

import datetime as dt
import json
import os
import subprocess
from pathlib import Path

import fedcat.sql

WORK = Path(os.environ["WORK"])
ADDRESS = os.environ["FEDCAT_SQL_URL"].partition("://")[2]
EVENTS = [
    {"id": n, "ts": dt.datetime(2027, 1, 1) + dt.timedelta(minutes=7 * n), "status": ("new", "50%", "it's")[n % 3]} for n in range(1000)
]
TYPES = "boolean int long float double decimal(38,10) date time timestamp timestamptz string uuid binary".split()


def secret(name: str) -> str:
    return (WORK / name).read_text().strip()


def connect(name: str = "ana", autocommit: bool = False, version: int | None = None) -> fedcat.sql.Connection:
    return fedcat.sql.connect(credential=secret(name), autocommit=autocommit, version=version)


def run(*arguments: str, text: str = "") -> str:
    return subprocess.run([os.environ["FEDCAT"], *arguments], input=text, text=True, check=True, stdout=subprocess.PIPE).stdout


def main() -> None:
    events = {"id": "long", "ts": "timestamp", "status": "string"}
    tables = {
        "shop.events": events,
        "shop.orders_2": {"id": "long", "Order": "string", "items": "list<struct<n: int>>"},
        "shop.ordersx2": {"id": "long"},
        "shop.every_type": {"id": "long", **{f"c{place}": name for place, name in enumerate(TYPES)}},
        "shop.notes": events,
        "hr.pay": events,
    }
    (WORK / "tables").mkdir()
    for table, columns in tables.items():
        definition = {
            "table": table,
            "columns": [{"name": name, "type": kind, "key": name == "id"} for name, kind in columns.items()],
            "sources": [{"name": "files", "kind": "files", "location": table.replace(".", "/")}],
        }
        (WORK / "tables" / f"{table}.json").write_text(json.dumps(definition))
    run("apply", str(WORK / "tables"))
    for name, privilege in ("ana", "read"), ("ed", "edit"):
        (WORK / name).write_text(run("key", "create", name))
        run("grant", "add", name, privilege, "shop")
    with connect("ed", autocommit=True) as editor:
        editor.cursor().executemany("INSERT INTO shop.events VALUES (?, ?, ?)", [tuple(event.values()) for event in EVENTS])


if __name__ == "__main__":
    main()
