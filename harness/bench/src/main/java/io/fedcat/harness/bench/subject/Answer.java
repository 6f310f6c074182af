package io.fedcat.harness.bench.subject;

import io.fedcat.model.table.Table;

/** A cut of one table, in usable form. */
public record Answer(long version, long pinnedForMs, Table table) {}
