"""The URL fedcat://USER:CREDENTIAL@HOST:PORT/NAMESPACE, for SQLAlchemy 1.4 and 2. The user is ignored."""

import os
from types import ModuleType
from typing import Any

import pyarrow as pa
import sqlalchemy
from sqlalchemy import exc, types
from sqlalchemy.engine import URL, default
from sqlalchemy.sql import compiler

from .. import sql
from ..credentials import current_credential
from .values import type_name

USUAL_PORT = 32010
_IS_OLD = sqlalchemy.__version__.startswith("1.")
_TYPES = {
    "BOOLEAN": types.BOOLEAN,
    "INTEGER": types.INTEGER,
    "BIGINT": types.BIGINT,
    "FLOAT": types.REAL,
    "DOUBLE": types.FLOAT,
    "DATE": types.DATE,
    "TIME": types.TIME,
    "BLOB": types.BLOB,
    "VARCHAR": types.VARCHAR,
}


class Named(types.UserDefinedType):  # type: ignore[misc]
    """A type that SQLAlchemy lacks, such as a struct. Its values pass unchanged."""

    cache_ok = True

    def __init__(self, name: str):
        self.name = name

    def get_col_spec(self, **options: object) -> str:
        return self.name


class _Statements(compiler.SQLCompiler):  # type: ignore[misc]
    def limit_clause(self, select: Any, **options: Any) -> str:
        parts = ("LIMIT", select._limit_clause), ("OFFSET", select._offset_clause)
        return "".join(f" {word} {self.process(n, **{**options, 'literal_execute': True})}" for word, n in parts if n is not None)

    def visit_floordiv_binary(self, binary: Any, operator: Any, **options: Any) -> str:
        """DuckDB's `/` would pass whole numbers through a double. Its `//` truncates, as this operator does on PostgreSQL."""
        if all(isinstance(side.type, types.Integer) for side in (binary.left, binary.right)):
            return f"{self.process(binary.left, **options)} // {self.process(binary.right, **options)}"
        return str(super().visit_floordiv_binary(binary, operator, **options))

    def visit_regexp_match_op_binary(self, binary: Any, operator: Any, **options: Any) -> str:
        if binary.modifiers.get("flags") is not None:
            raise exc.CompileError("write a regular expression's flags into it, as in (?i)")
        return f"regexp_matches({self.process(binary.left, **options)}, {self.process(binary.right, **options)})"

    def visit_not_regexp_match_op_binary(self, binary: Any, operator: Any, **options: Any) -> str:
        return "NOT " + self.visit_regexp_match_op_binary(binary, operator, **options)

    def visit_empty_set_expr(self, element_types: list[Any], **options: Any) -> str:
        return f"SELECT {', '.join('NULL' for _ in element_types or [None])} WHERE false"


class _Types(compiler.GenericTypeCompiler):  # type: ignore[misc]
    def visit_FLOAT(self, type_: Any, **options: Any) -> str:
        """DuckDB's FLOAT has four bytes."""
        return "DOUBLE"

    def visit_TIMESTAMP(self, type_: Any, **options: Any) -> str:
        return "TIMESTAMP WITH TIME ZONE" if type_.timezone else "TIMESTAMP"

    visit_DATETIME = visit_TIMESTAMP

    def visit_NUMERIC(self, type_: Any, **options: Any) -> str:
        """DuckDB's would have three decimal places."""
        return "DECIMAL(38, 18)" if type_.precision is None else str(super().visit_NUMERIC(type_, **options))

    visit_DECIMAL = visit_NUMERIC


class _Names(compiler.IdentifierPreparer):  # type: ignore[misc]
    def schema_for_object(self, named: Any) -> Any:
        """A statement that changes rows must name each table in full."""
        return named.schema or (self.dialect.default_schema_name if isinstance(named, sqlalchemy.Table) else None)

    def _requires_quotes(self, value: str) -> bool:
        """No list of reserved words can then go stale."""
        return True


class Dialect(default.DefaultDialect):  # type: ignore[misc]
    name, driver = "fedcat", "flight"
    statement_compiler, preparer = _Statements, _Names
    type_compiler = type_compiler_cls = _Types
    supports_statement_cache = supports_native_boolean = supports_native_decimal = supports_multivalues_insert = True
    supports_alter = postfetch_lastrowid = supports_empty_insert = div_is_floordiv = False

    def __init__(self, isolation_level: str | None = None, **options: Any):
        # By its number, DuckDB knows a parameter in GROUP BY for the same one among the columns.
        super().__init__(**{"paramstyle": "qmark" if _IS_OLD else "numeric_dollar", **options}, isolation_level=isolation_level)
        self.isolation_level = isolation_level

    @classmethod
    def import_dbapi(cls) -> ModuleType:
        return sql

    if _IS_OLD:
        dbapi = import_dbapi

    def create_connect_args(self, url: URL) -> tuple[list[str], dict[str, Any]]:
        query = dict(url.query)
        if unknown := query.keys() - {"tls", "ca_file", "autocommit", "timeout", "version"}:
            raise exc.ArgumentError(f"expected only tls, ca_file, autocommit, timeout and version in the URL; found {sorted(unknown)}")
        host = url.host or "localhost"
        address = f"{f'[{host}]' if ':' in host else host}:{url.port or USUAL_PORT}"
        is_secured = bool(url.password or "ca_file" in query or current_credential())
        has_tls = _flag(query, "tls", is_secured and os.environ.get("FEDCAT_SQL_URL") != f"grpc://{address}")
        return [f"{'grpc+tls' if has_tls else 'grpc'}://{address}"], {
            "credential": url.password,
            "ca_file": query.get("ca_file"),
            "namespace": url.database or None,
            "autocommit": _flag(query, "autocommit", self.isolation_level == "AUTOCOMMIT"),
            "timeout": float(query["timeout"]) if "timeout" in query else None,
            "version": int(query["version"]) if "version" in query else None,
        }

    def get_isolation_level_values(self, connection: sql.Connection) -> list[str]:
        return ["READ COMMITTED", "AUTOCOMMIT"]

    def get_isolation_level(self, connection: sql.Connection) -> str:
        return "AUTOCOMMIT" if connection.autocommit else "READ COMMITTED"

    def set_isolation_level(self, connection: Any, level: str) -> None:
        if level not in ("READ COMMITTED", "AUTOCOMMIT"):
            raise exc.ArgumentError(f"each query reads its own cut, so expected READ COMMITTED or AUTOCOMMIT; found {level}")
        getattr(connection, "dbapi_connection", connection).autocommit = level == "AUTOCOMMIT"

    def _get_default_schema_name(self, connection: Any) -> str | None:
        return _driver(connection).namespace

    def get_schema_names(self, connection: Any, **options: Any) -> list[str]:
        return _driver(connection).namespaces()

    def get_table_names(self, connection: Any, schema: str | None = None, **options: Any) -> list[str]:
        namespace = schema or _driver(connection).namespace
        return _driver(connection).tables(namespace) if namespace else []

    def has_table(self, connection: Any, table_name: str, schema: str | None = None, **options: Any) -> bool:
        return _columns(connection, table_name, schema) is not None

    def get_columns(self, connection: Any, table_name: str, schema: str | None = None, **options: Any) -> list[dict[str, Any]]:
        fields = _columns(connection, table_name, schema)
        if fields is None:
            raise exc.NoSuchTableError(table_name)
        return [{"name": field.name, "type": _type_of(field), "nullable": field.nullable, "default": None} for field in fields]

    def get_pk_constraint(self, connection: Any, table_name: str, schema: str | None = None, **options: Any) -> dict[str, Any]:
        """A key may repeat, and an ORM would merge such rows."""
        return {"constrained_columns": [], "name": None}

    def _none(self, connection: Any, *arguments: Any, **options: Any) -> list[Any]:
        return []

    get_view_names = get_materialized_view_names = get_temp_table_names = get_temp_view_names = _none
    get_foreign_keys = get_indexes = get_unique_constraints = get_check_constraints = _none


def _driver(connection: Any) -> sql.Connection:
    driver: sql.Connection = getattr(connection.connection, "dbapi_connection", connection.connection)
    return driver


def _columns(connection: Any, table: str, schema: str | None) -> pa.Schema | None:
    namespace = schema or _driver(connection).namespace
    # pandas asks whether its query is the name of a table.
    return _driver(connection).columns(namespace, table) if namespace and table.isidentifier() else None


def _flag(query: dict[str, Any], name: str, otherwise: bool) -> bool:
    if query.get(name, "true") not in ("true", "false"):
        raise exc.ArgumentError(f"expected true or false for {name}; found {query[name]}")
    return bool(query[name] == "true") if name in query else otherwise


def _type_of(field: pa.Field) -> Any:
    if pa.types.is_decimal(field.type):
        return types.DECIMAL(field.type.precision, field.type.scale)
    if pa.types.is_timestamp(field.type):
        return types.TIMESTAMP(timezone=field.type.tz is not None)
    name = type_name(field)
    return _TYPES[name]() if name in _TYPES else Named(name)
