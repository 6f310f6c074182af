package io.fedcat.stores.parquet;

import io.fedcat.data.file.DataFile;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.util.UnicodeUtil;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/** What a manifest will say of a new file: its rows, and the nulls and range of each field. */
final class FileMetrics {
    /** As Iceberg's own writers do, to keep manifests small. */
    private static final int MAX_FIELDS = 100;

    private static final int MAX_CHARACTERS = 16;

    private final Map<Integer, Long> values = new HashMap<>();
    private final Map<Integer, Long> nulls = new HashMap<>();
    private final Map<Integer, ByteBuffer> lower = new HashMap<>();
    private final Map<Integer, ByteBuffer> upper = new HashMap<>();

    private final Set<Integer> arranging;

    private FileMetrics(Set<Integer> arranging) {
        this.arranging = arranging;
    }

    /**
     * @param leaves all of the footer's, in its order
     * @param arranging the ids of the fields that rows are arranged by, whose bounds are all as exact as the footer's
     */
    static Metrics of(FileMetaData footer, List<Leaf> leaves, Set<Integer> arranging) {
        FileMetrics metrics = new FileMetrics(arranging);
        int[] ranged = IntStream.range(0, leaves.size())
                .filter(i -> leaves.get(i).hasRange())
                .toArray();
        IntStream.range(0, ranged.length)
                .filter(i -> i < MAX_FIELDS
                        || arranging.contains(leaves.get(ranged[i]).field().id()))
                .map(i -> ranged[i])
                .forEach(i -> metrics.add(
                        leaves.get(i).field(),
                        footer.getRow_groups().stream()
                                .map(group -> group.getColumns().get(i).getMeta_data())
                                .toList()));
        return new Metrics(
                footer.getNum_rows(), null, metrics.values, metrics.nulls, null, metrics.lower, metrics.upper);
    }

    private void add(FileField field, List<ColumnMetaData> chunks) {
        if (!chunks.stream().allMatch(ColumnMetaData::isSetStatistics)) {
            return;
        }
        values.put(
                field.id(),
                chunks.stream().mapToLong(ColumnMetaData::getNum_values).sum());
        nulls.put(
                field.id(),
                chunks.stream()
                        .mapToLong(chunk -> chunk.getStatistics().getNull_count())
                        .sum());
        List<Statistics> withValues = chunks.stream()
                .filter(chunk -> chunk.getStatistics().getNull_count() < chunk.getNum_values())
                .map(ColumnMetaData::getStatistics)
                .toList();
        if (withValues.stream().allMatch(Statistics::isSetMax_value)) {
            withValues.stream()
                    .map(known -> new DataFile.Range(
                            ChunkBounds.valueOf(known.getMin_value(), field),
                            ChunkBounds.valueOf(known.getMax_value(), field)))
                    .reduce(DataFile.Range::span)
                    .ifPresent(range -> add(field, range.least(), range.most()));
        }
    }

    private void add(FileField field, Object least, Object most) {
        int characters = arranging.contains(field.id()) ? Integer.MAX_VALUE : MAX_CHARACTERS;
        put(lower, field, least instanceof String text ? UnicodeUtil.truncateStringMin(text, characters) : least);
        put(upper, field, most instanceof String text ? UnicodeUtil.truncateStringMax(text, characters) : most);
    }

    private static void put(Map<Integer, ByteBuffer> bounds, FileField field, @Nullable Object bound) {
        if (bound != null) {
            bounds.put(field.id(), Conversions.toByteBuffer(IcebergTypes.of(field.type()), bound));
        }
    }
}
