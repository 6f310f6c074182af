package io.fedcat.harness.bench.thin;

import static java.util.Objects.requireNonNull;

import io.fedcat.harness.bench.check.Fingerprint;
import io.fedcat.harness.bench.schedule.TablePlan;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.delta.CutPart;
import io.fedcat.model.delta.TableDelta;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.Table;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads the replies of all of one generator's thin clients. A whole table is decoded unless it has the version and the checksum of the
 * last that was, and so the same fingerprint. Any thread may use it.
 */
public final class Copies {
    private static final List<CutPart> PARTS = List.of(CutPart.values());

    private record Decoded(long changedAt, long checksum, long fingerprint) {}

    private final AtomicReferenceArray<Decoded> lastDecoded;

    public Copies(int tables) {
        lastDecoded = new AtomicReferenceArray<>(tables);
    }

    /**
     * @param part the rest of a reply, which is one {@link CutPart}
     * @param base what the request said that the client holds
     * @throws CatalogException if it does not give the table
     */
    public Copy read(TablePlan table, byte[] part, @Nullable Copy base) {
        ByteReader head = new ByteReader(part);
        CutPart kind = head.oneOf(PARTS);
        if (kind == CutPart.WHOLE) {
            return whole(table, part, head);
        }
        if (kind == CutPart.ABSENT || base == null) {
            throw ErrorCode.MALFORMED.exception("expected the table; found the part %s", kind);
        }
        return kind == CutPart.UNCHANGED ? base : new Copy(decode(part, base.table(table.name())));
    }

    private Copy whole(TablePlan table, byte[] part, ByteReader head) {
        var unusedCatalogId = head.number();
        var unusedTableId = head.number();
        long changedAt = head.number();
        CRC32C checksum = new CRC32C();
        checksum.update(part);
        Decoded known = lastDecoded.get(table.number());
        if (known == null || known.changedAt != changedAt || known.checksum != checksum.getValue()) {
            Table decoded = decode(part, TableDelta.blank(table.name()));
            known = new Decoded(
                    decoded.changedAt(),
                    checksum.getValue(),
                    Fingerprint.of(decoded).value());
            lastDecoded.lazySet(table.number(), known);
        }
        return new Copy(known.changedAt, known.fingerprint, part);
    }

    private static Table decode(byte[] part, Table base) {
        return requireNonNull(CutPart.decode(new ByteReader(part), base));
    }
}
