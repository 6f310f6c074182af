"""Somebody else's Iceberg table, kept by PyIceberg, and a stand-in for its REST catalog."""

import json
import os
import tempfile
import uuid

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat, ManifestContent, ManifestWriterV2
from pyiceberg.typedef import Record
from rig import PORT, WORK, error_of, fedcat, name, serve, sql, start, table

_served = {}


def iceberg(schema, **properties):
    home = tempfile.mkdtemp(dir=WORK)
    lake = SqlCatalog("lake", uri=f"sqlite:///{home}/catalog.db", warehouse="file://" + home)
    lake.create_namespace("n")
    return lake.create_table("n.t", pa.schema(schema), properties=properties)


def rows_for(owner, *rows):
    schema = owner.schema().as_arrow()
    return pa.Table.from_pylist([dict(zip(schema.names, row)) for row in rows], schema)


def append(owner, *rows):
    owner.append(rows_for(owner, *rows))


def owners_rows(owner):
    return sorted((list(row.values()) for row in owner.scan().to_arrow().to_pylist()), key=lambda row: row[0])


def field(name, kind, number):
    return pa.field(name, kind, metadata={"PARQUET:field_id": str(number)})


def parquet(rows, **options):
    path = f"{WORK}/{name()}.parquet"
    pq.write_table(rows, path, store_schema=False, **options)
    return path


class _DeleteManifest(ManifestWriterV2):
    def content(self):
        return ManifestContent.DELETES

    @property
    def _meta(self):
        return {**super()._meta, "content": "deletes"}


def commit_file(owner, path, content=DataFileContent.DATA, partition=(), **more):
    """Commits a data file or a delete file as it is, as other writers than PyIceberg do."""
    file = DataFile.from_args(
        content=content,
        file_path=path,
        file_format=FileFormat.PARQUET,
        partition=Record(*partition),
        record_count=pq.read_metadata(path).num_rows,
        file_size_in_bytes=os.path.getsize(path),
        **more,
    )
    file.spec_id = owner.spec().spec_id
    with owner.transaction() as change, change.update_snapshot().fast_append() as commit:
        if content != DataFileContent.DATA:

            def manifests():
                from pyiceberg.manifest import ManifestEntry, ManifestEntryStatus

                with _DeleteManifest(owner.spec(), owner.schema(), commit.new_manifest_output(), commit.snapshot_id, "deflate") as writer:
                    writer.add(ManifestEntry.from_args(status=ManifestEntryStatus.ADDED, snapshot_id=commit.snapshot_id, data_file=file))
                return [writer.to_manifest_file(), *owner.current_snapshot().manifests(owner.io)]

            commit._manifests, commit._operation = manifests, type(commit._operation).DELETE
        commit.append_data_file(file)


def delete_positions(owner, data_file, positions, partition=()):
    schema = pa.schema([field("file_path", pa.string(), 2147483546), field("pos", pa.int64(), 2147483545)])
    commit_file(owner, parquet(pa.table([[data_file] * len(positions), positions], schema)), DataFileContent.POSITION_DELETES, partition)


def delete_equal(owner, rows, partition=()):
    ids = [int(f.metadata[b"PARQUET:field_id"]) for f in rows.schema]
    commit_file(owner, parquet(rows), DataFileContent.EQUALITY_DELETES, partition, equality_ids=ids)


def edited_metadata(owner, edit):
    """The path of a next metadata file, for changes that PyIceberg cannot make."""
    path = owner.metadata_location.removeprefix("file://")
    metadata = json.load(open(path))
    edit(metadata)
    path = f"{os.path.dirname(path)}/00099-{uuid.uuid4()}.metadata.json"
    with open(path, "w") as out:
        json.dump(metadata, out)
    return path


def read_lake(columns, owner, query="FROM {} ORDER BY 1"):
    """Attaches the owner's table, or a metadata file, to a new table, and returns the rows or the error."""
    t = table(columns)
    done = fedcat("table", "attach-iceberg", t, owner if isinstance(owner, str) else owner.metadata_location, must=False)
    return error_of(done) if done.returncode else sql(query.format(t))


def follow(t, owner, *options):
    """Attaches the owner's table through a REST catalog, and starts a pool that follows it."""
    if not _served:
        _served["url"] = serve(
            PORT + 7,
            lambda path: (
                200,
                {} if "/tables/" not in path else {"metadata-location": _served[path.split("?")[0].split("/")[-1]].metadata_location},
            ),
        )
    _served[listed := name()] = owner
    fedcat("table", "attach-iceberg", t, "n." + listed, "--rest", _served["url"], "--follow", *options)
    return start("bin/fedcat", "workers", t)
