"""Writes the Parquet files beside it, with pyarrow, for ParquetInputTest."""

import datetime as dt
import uuid
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

HERE = Path(__file__).parent
MOMENT = dt.datetime(1969, 12, 31, 23, 59, 59, 123456)

usual = pa.table(
    {
        "flag": pa.array([True, None]),
        "tiny": pa.array([-128, None], pa.int8()),
        "unsigned": pa.array([2**32 - 1, None], pa.uint32()),
        "huge": pa.array([2**64 - 1, None], pa.uint64()),
        "single": pa.array([0.1, None], pa.float32()),
        "whole": pa.array([7.0, None]),
        "price": pa.array([Decimal("-12.50"), None], pa.decimal128(9, 2)),
        "wide": pa.array([Decimal("12345678901234567890.123456789012345678"), None], pa.decimal256(60, 20)),
        "day": pa.array([dt.date(1582, 10, 5), None]),
        "clock": pa.array([dt.time(23, 59, 59, 999000), None], pa.time32("ms")),
        "local": pa.array([MOMENT, None], pa.timestamp("ns")),
        "instant": pa.array([MOMENT, None], pa.timestamp("ns", "Asia/Tokyo")),
        "Text": pa.array(["\0é😀", None]).dictionary_encode(),
        "bytes": pa.array([b"\xff\0", None]),
        "uid": pa.array([uuid.UUID(int=2**127 + 1).bytes, None], pa.uuid()),
        "nothing": pa.array([None, None]),
    }
)
pq.write_table(usual, HERE / "usual.parquet", row_group_size=1)
pq.write_table(
    usual,
    HERE / "v2.parquet",
    data_page_version="2.0",
    compression="gzip",
    use_dictionary=False,
    store_decimal_as_integer=True,
    write_page_checksum=True,
)
pq.write_table(pa.table({"at": pa.array([MOMENT], pa.timestamp("us"))}), HERE / "int96.parquet", use_deprecated_int96_timestamps=True)
pq.write_table(pa.table({"at": pa.array([1], pa.timestamp("ns", "UTC"))}), HERE / "nanos.parquet")
pq.write_table(pa.table({"tags": [[1]]}), HERE / "nested.parquet")
pq.write_table(pa.table([[1], [2]], names=["id", "id"]), HERE / "twice.parquet")
pq.write_table(
    pa.table({"text": ["undamaged"]}),
    HERE / "checked.parquet",
    compression="none",
    use_dictionary=False,
    write_statistics=False,
    write_page_checksum=True,
)
pq.write_table(pa.table({"fee": [Decimal("1.50"), None]}), HERE / "split.parquet", use_dictionary=False, use_byte_stream_split=True)
