package io.fedcat.harness.bench.thin;

import static java.util.Objects.requireNonNull;

import io.fedcat.harness.bench.check.Fingerprint;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.delta.CutPart;
import io.fedcat.model.delta.TableDelta;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import org.jspecify.annotations.Nullable;

/** One version of a table, as a thin client holds it: the bytes that it came as, unless it came as a difference. */
public final class Copy {
    private final long changedAt;
    private final long fingerprint;
    private final byte @Nullable [] whole;
    private final @Nullable Table decoded;

    Copy(long changedAt, long fingerprint, byte[] whole) {
        this.changedAt = changedAt;
        this.fingerprint = fingerprint;
        this.whole = whole;
        this.decoded = null;
    }

    Copy(Table decoded) {
        this.changedAt = decoded.changedAt();
        this.fingerprint = Fingerprint.of(decoded).value();
        this.whole = null;
        this.decoded = decoded;
    }

    public long changedAt() {
        return changedAt;
    }

    public long fingerprint() {
        return fingerprint;
    }

    public Table table(TableName name) {
        return decoded != null
                ? decoded
                : requireNonNull(CutPart.decode(new ByteReader(requireNonNull(whole)), TableDelta.blank(name)));
    }
}
