package io.fedcat.stores.iceberg;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.cache.CacheDirectory;
import io.fedcat.stores.cache.CachedFile;
import io.fedcat.stores.cache.DamagedCacheException;
import io.fedcat.stores.cache.FreshRows;
import io.fedcat.stores.cache.Omissions;
import io.fedcat.stores.cache.Voucher;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.iceberg.parquet.CachedRows;
import io.fedcat.stores.iceberg.parquet.Draft;
import io.fedcat.stores.iceberg.parquet.FileField;
import io.fedcat.stores.iceberg.parquet.ParquetReader;
import io.fedcat.stores.iceberg.parquet.SignedFile;
import io.fedcat.stores.row.BatchReader;
import io.fedcat.stores.row.Projection;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.iceberg.io.FileIO;

/** A cached file on its way to the store. It keeps track of whether all of its rows can be vouched for. */
final class CachedDraft implements AutoCloseable {
    /** @param schema see {@link Voucher#schema} */
    record Vouching(Signers signers, String schema, SourceKind kind) {}

    private final FileIO io;
    private final List<FileField> fields;
    private final Draft draft;
    private final List<LaneRange> vouched = new ArrayList<>();
    private Optional<Vouching> vouching;

    /** By the vouchers of the files that were copied, or else by their indexes. */
    private Omissions omissions = Omissions.NONE;

    /** @param prefix of the file's name */
    CachedDraft(FileIO io, Projection columns, String path, String prefix, Optional<Vouching> wanted) {
        this.io = io;
        this.fields = FileField.ofCached(columns);
        this.draft = new Draft(io, fields, path);
        this.vouching = wanted;
        wanted.ifPresent(own -> draft.sign(
                own.signers.signer(prefix),
                () -> vouching.flatMap(still -> voucher(still).encode())));
    }

    /** @param add gives the draft those rows */
    void addFresh(FreshRows rows, Consumer<Draft> add) {
        add.accept(draft);
        vouched.addAll(rows.ranges());
        omissions = omissions.plus(rows.omissions().get());
    }

    /** @throws DamagedCacheException if the file is gone or damaged */
    void add(CacheDirectory.Selection selection) {
        try {
            Optional<SignedFile> signed = selection.sieve().isAll() ? open(selection.file()) : Optional.empty();
            Optional<Voucher> voucher = voucherOf(selection.file(), signed);
            note(
                    voucher.flatMap(found -> found.at(selection.ranges())),
                    voucher.map(Voucher::omissions)
                            .orElse(selection.file().omissions())
                            .within(selection.ranges()));
            try (BatchReader rows = CachedRows.within(
                    signed.map(SignedFile::rows)
                            .orElseGet(() ->
                                    ParquetReader.open(io, selection.file().listed(), fields)),
                    fields,
                    selection.ranges(),
                    selection.sieve())) {
                draft.addAll(rows);
            }
        } catch (MissingDataException e) {
            throw new DamagedCacheException(selection.file(), e);
        }
    }

    /** Adds all of a file's rows, and decodes only its small row groups. */
    void addWhole(CachedFile file) {
        CachedRows.copying(io, file, fields, () -> {
            Optional<SignedFile> signed = open(file);
            Optional<Voucher> voucher = voucherOf(file, signed);
            note(voucher.map(Voucher::ranges), voucher.map(Voucher::omissions).orElse(file.omissions()));
            if (signed.isEmpty()) {
                draft.addFile(io, file.listed());
                return;
            }
            try (SignedFile rows = signed.get()) {
                rows.addTo(draft);
            }
        });
    }

    Omissions omissions() {
        return omissions;
    }

    /** Leaves nothing for {@link #save} but to wait for the store. */
    void finish() {
        draft.finish();
    }

    org.apache.iceberg.DataFile save() {
        return draft.save();
    }

    @Override
    public void close() {
        draft.close();
    }

    private Optional<SignedFile> open(CachedFile file) {
        return vouching.flatMap(own -> SignedFile.open(
                io,
                file.listed(),
                fields,
                own.signers,
                statement -> Voucher.decode(statement, file.rows()).schema().equals(own.schema)));
    }

    private static Optional<Voucher> voucherOf(CachedFile file, Optional<SignedFile> signed) {
        return signed.map(found -> Voucher.decode(found.statement(), file.rows()));
    }

    private void note(Optional<List<LaneRange>> ranges, Omissions inThem) {
        omissions = omissions.plus(inThem);
        ranges.ifPresentOrElse(vouched::addAll, () -> vouching = Optional.empty());
    }

    /** A record never changes, so a log's revisions would only keep its ranges apart. */
    private Voucher voucher(Vouching own) {
        return new Voucher(
                own.schema,
                vouched.stream()
                        .map(range -> own.kind == SourceKind.LOG
                                ? LaneRange.of(range.lane(), range.from(), range.to())
                                : range)
                        .toList(),
                omissions);
    }
}
