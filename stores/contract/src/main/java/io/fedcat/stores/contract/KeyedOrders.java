package io.fedcat.stores.contract;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.change.UpsertSpec;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.LogStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/** A skewed stream of upserts, deletes and replays, and the answers that a keyed table must give once it has been published. */
public final class KeyedOrders {
    public static final int LANES = 2;

    private static final List<ColumnSpec> COLUMNS = List.of(
            new ColumnSpec("id", ColumnType.parse("long"), true),
            new ColumnSpec("seq", ColumnType.parse("long"), false),
            new ColumnSpec("status", ColumnType.parse("string"), false));

    private static final int KEYS = 3000;

    private final Random random = new Random(1);
    private final List<byte[]> sent = new ArrayList<>();
    private final NavigableMap<Long, Long> seqById = new TreeMap<>();

    /** Its sources are named "log" and "files". */
    public static CreateTable creation(TableName name, String log, String files) {
        return new CreateTable(
                name,
                COLUMNS,
                List.of(SourceSpec.log("log", log, LANES), SourceSpec.files("files", files)),
                new UpsertSpec(List.of("seq"), null, 0));
    }

    /** Appends so many new records to one lane, and repeats earlier ones in the other. The last deletes the row with the highest id. */
    public void append(LogStore log, int count) {
        int from = sent.size();
        for (int i = 0; i < count; i++) {
            change(random.nextInt(1 + random.nextInt(KEYS)), random.nextInt(5) == 0);
        }
        change(seqById.lastKey(), true);
        int lane = random.nextInt(LANES);
        log.append(lane, sent.subList(from, sent.size()));
        log.append(1 - lane, sent.subList(from / 2, from / 2 + count / 2));
    }

    /** Queries in every engine's SQL, each with its one row, between commas. An engine might answer the first from statistics alone. */
    public Map<String, String> answers(String table) {
        String sums = "SELECT count(*), sum(id * seq) FROM " + table;
        Map<String, String> answers = new LinkedHashMap<>();
        answers.put(
                "SELECT count(*), max(id), min(seq) FROM " + table,
                seqById.size() + "," + seqById.lastKey() + "," + Collections.min(seqById.values()));
        answers.put(sums, sums((id, seq) -> true));
        answers.put(sums + " WHERE status = 'step 3' AND id >= 20", sums((id, seq) -> seq % 7 == 3 && id >= 20));
        return answers;
    }

    private String sums(BiPredicate<Long, Long> wanted) {
        LongSummaryStatistics products = seqById.entrySet().stream()
                .filter(row -> wanted.test(row.getKey(), row.getValue()))
                .mapToLong(row -> row.getKey() * row.getValue())
                .summaryStatistics();
        return products.getCount() + "," + products.getSum();
    }

    private void change(long id, boolean deletes) {
        long seq = sent.size();
        seqById.compute(id, (key, old) -> deletes ? null : seq);
        String rest = deletes ? "\"fedcat:op\":\"d\"" : "\"status\":\"step %s\"".formatted(seq % 7);
        sent.add("{\"id\":%s,\"seq\":%s,%s}".formatted(id, seq, rest).getBytes(UTF_8));
    }
}
