package io.fedcat.engines.duckdb;

/**
 * Confines queries whose authors are not trusted with the process that runs them. Such a query reads the tables of its cut
 * and nothing else. Two independent layers see to that: {@link UntrustedSql} refuses every other way to name data, and DuckDB
 * itself is denied every file that the cut does not list.
 *
 * @param maxSpillMib how much one query may write to the temporary directory
 */
public record Sandbox(long maxSpillMib) {}
