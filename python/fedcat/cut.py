"""A cut and its parts. Columns, mappings, marks and bounds are in the forms of the OpenAPI file."""

import time
from dataclasses import dataclass


@dataclass(frozen=True)
class Source:
    name: str
    kind: str
    location: str
    mapping: list[dict]
    bounds: dict
    marks: list[dict]

    def lanes(self) -> list[range]:
        """The positions that each lane of a log or row store shows."""
        return [range(start, end) for start, end in zip(self.bounds["start"], self.bounds["end"])]

    def first_positions(self, lane: int) -> dict[int, int]:
        """By column id, where a log's added columns begin in a lane. They are null in earlier records, whatever those hold."""
        positions, position = {}, 0
        for mark in self.marks:
            rise = mark.get("rise", [])
            position += rise[lane] if lane < len(rise) else 0
            positions[mark["column"]] = position
        return positions


@dataclass(frozen=True)
class Table:
    name: str
    id: int
    changed_at: int
    schema_id: int
    columns: list[dict]
    sources: dict[str, Source]
    catalog_id: str | None = None

    def dead_files(self) -> list[str]:
        """A reader must leave out the rows whose origins these files of the table's first own file store hold."""
        return [file["path"] for source in self.sources.values() for file in source.bounds.get("edits", {}).get("dead", [])]


@dataclass(frozen=True)
class Cut:
    """Some tables at one version. Its data is sure to stay until `time.monotonic()` reaches `pinned_until`."""

    version: int
    tables: dict[str, Table]
    pinned_until: float

    @property
    def table(self) -> Table:
        """The table of a cut that has just one."""
        (only,) = self.tables.values()
        return only

    def pin_remaining(self) -> float:
        """In seconds. A longer job takes a named pin before this runs out."""
        return self.pinned_until - time.monotonic()


def cut_of(body: dict, asked_at: float) -> Cut:
    tables = {table["name"]: _table_of(table) for table in body["tables"]}
    return Cut(body["version"], tables, asked_at + body["pinned_for_ms"] / 1000)


def _table_of(body: dict) -> Table:
    sources = {
        each["name"]: Source(each["name"], each["kind"], each["location"], each["mapping"], each["bounds"], each.get("marks", []))
        for each in body["sources"]
    }
    return Table(
        body["name"], body["id"], body["changed_at"], body["schema"]["id"], body["schema"]["columns"], sources, body.get("catalog_id")
    )
