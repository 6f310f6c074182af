package io.fedcat.demo;

/** Where the demo keeps its log and its row store. The files are an Iceberg table on the local disk either way. */
public enum StoreChoice {
    LOCAL,
    /** Kafka and PostgreSQL, started for the run. */
    REAL
}
