package io.fedcat.stores;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.NestedValues;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.RowReader;
import io.fedcat.data.row.RowSource;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.stream.Stream;

/** Parquet files on the local disk that belong to no store: an export, or an input of an ingest. */
public interface ParquetFiles {
    /** The column of an export that names the file or SQL table in which a row was found. */
    String KEPT_IN = "kept-in";

    /** The column of an export with the token that a row was written under. */
    String KEPT_TOKEN = "kept-token";

    /** The columns that say where an exported or stored row was. No table's column can have a hyphen. */
    Set<String> PROVENANCE = Set.of("origin-source", "origin-lane", "origin-position", KEPT_IN, KEPT_TOKEN);

    /** A time as Spark and Hive write it. Nothing says whether it had a zone. */
    record Int96(LocalDateTime utc) {}

    /**
     * @param end the byte at which its pages end
     * @param decodedBytes roughly what its rows take as batches
     */
    record Group(long end, long rows, long decodedBytes) {}

    /** Any writer's file, whose row groups any threads may read side by side. It keeps nothing open. */
    interface Groups {
        /** The names of its columns. */
        List<String> names();

        /** What its writer has noted in its footer. */
        Map<String, String> keys();

        List<Group> all();

        /** Whether it has an encoding that {@link ParquetFiles#read} lacks, so that only its groups can be read. */
        boolean hasRareEncoding();

        /**
         * @param places for each of the {@link #names}, its place among the types, or -1 to leave it out
         * @param fitting is given values as {@link ParquetFiles#read} has them, unless they plainly fit
         */
        RowSource read(int group, int[] places, List<ColumnType> types, NestedValues.Scalars fitting)
                throws IOException;
    }

    static ParquetFiles load() {
        return ServiceLoader.load(ParquetFiles.class, ParquetFiles.class.getClassLoader())
                .findFirst()
                .orElseThrow(
                        () -> new StoreException("expected a file store on the class path, for Parquet; found none"));
    }

    /**
     * Writes rows durably, with their origins, into as many files as they need. The files' names sort in the order of the rows.
     *
     * @param directory it must exist
     */
    void write(Path directory, List<Column> columns, RowReader rows);

    /**
     * Streams the rows of any writer's file, each as the values that are not null by their columns' names. A value is exactly what the
     * file has, in a {@link io.fedcat.data.row.Values class} that a column can have, or as an {@link Int96}. Close the stream.
     *
     * @throws StoreException if the file is damaged, or a value has no such class. The stream may throw it too.
     */
    Stream<Map<String, Object>> read(Path file);

    /** @throws StoreException if the file is damaged */
    Groups open(Path file);

    /** Encodes rows for {@link NewFiles#copyNumbered}, without their origins and not durably, into a new file of a directory. */
    DataFile stage(Path directory, Projection columns, BatchReader rows);
}
