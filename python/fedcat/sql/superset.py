"""What Superset must know. Its time grains are those that it has for DuckDB."""

from datetime import datetime
from typing import Any

from sqlalchemy import types
from sqlalchemy.engine import URL
from superset.db_engine_specs.base import BaseEngineSpec
from superset.db_engine_specs.duckdb import DuckDBEngineSpec
from superset.sql.parse import SQLGLOT_DIALECTS

# Superset parses each query to find its tables, and writes some anew.
SQLGLOT_DIALECTS["fedcat"] = SQLGLOT_DIALECTS["duckdb"]


class Spec(BaseEngineSpec):  # type: ignore[misc]
    engine = engine_name = "fedcat"
    default_driver = "flight"
    sqlalchemy_uri_placeholder = "fedcat://name:credential@host:32010/namespace"
    supports_file_upload = False
    supports_dynamic_schema = True
    _time_grain_expressions = {
        **DuckDBEngineSpec._time_grain_expressions,
        **{f"PT{minutes}M": f"time_bucket(INTERVAL {minutes} MINUTE, {{col}})" for minutes in (5, 10, 15, 30)},
    }

    @classmethod
    def epoch_to_dttm(cls) -> str:
        return "to_timestamp({col})"

    @classmethod
    def convert_dttm(cls, target_type: str, dttm: datetime, db_extra: dict[str, Any] | None = None) -> str | None:
        if not isinstance(cls.get_sqla_column_type(target_type), (types.Date, types.DateTime)):
            return None
        return f"{'TIMESTAMPTZ' if dttm.tzinfo else 'TIMESTAMP'} '{dttm.isoformat(sep=' ', timespec='microseconds')}'"

    @classmethod
    def adjust_engine_params(
        cls, uri: URL, connect_args: dict[str, Any], catalog: str | None = None, schema: str | None = None
    ) -> tuple[URL, dict[str, Any]]:
        # Whoever may add a database must not get the credential of Superset's own environment sent to a host of their choice.
        return uri.set(database=schema) if schema else uri, connect_args if uri.password else {"credential": "", **connect_args}

    @classmethod
    def get_schema_from_engine_params(cls, sqlalchemy_uri: URL, connect_args: dict[str, Any]) -> str | None:
        return str(sqlalchemy_uri.database) if sqlalchemy_uri.database else None
