# Warm queries

A query on the SQL server spent most of its processor time before DuckDB read a row.
