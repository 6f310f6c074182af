package io.fedcat.stores.iceberg.cache;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.cached.DamagedCacheException;
import io.fedcat.stores.cached.FreshRows;
import io.fedcat.stores.cached.Omissions;
import io.fedcat.stores.cached.Voucher;
import io.fedcat.stores.parquet.CachedRows;
import io.fedcat.stores.parquet.Draft;
import io.fedcat.stores.parquet.FileField;
import io.fedcat.stores.parquet.ParquetReader;
import io.fedcat.stores.parquet.SignedFile;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.apache.iceberg.io.FileIO;

/** A cached file on its way to the store. If it is to be signed, it copies only what vouchers bear out. */
final class CachedDraft implements AutoCloseable {
    /** See {@link CacheDirectory#vouching}. */
    record Vouching(Signers signers, Voucher voucher, BiPredicate<Voucher, CacheDirectory.Selection> bearsOut) {}

    private final FileIO io;
    private final List<FileField> fields;
    private final Draft draft;
    private final Optional<Vouching> vouching;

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
                () -> own.voucher.omitting(omissions).encode()));
    }

    /** @param add gives the draft those rows */
    void addFresh(FreshRows rows, Consumer<Draft> add) {
        add.accept(draft);

        omissions = omissions.plus(rows.omissions().get());
    }

    /** @throws DamagedCacheException if the file is gone or damaged */
    void add(CacheDirectory.Selection selection) {
        try {
            Optional<SignedFile> signed = open(selection, false);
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
    void addWhole(CacheDirectory.Selection all) {
        CachedFile file = all.file();
        CachedRows.copying(io, file, fields, () -> {
            Optional<SignedFile> signed = open(all, true);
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

    /** Notes the file's omissions. It is empty if the draft is not to be signed. */
    private Optional<SignedFile> open(CacheDirectory.Selection selection, boolean whole) {
        CachedFile file = selection.file();
        Optional<SignedFile> signed =
                vouching.map(own -> SignedFile.open(io, file.listed(), fields, own.signers, statement -> {
                            Voucher voucher = Voucher.decode(statement, file.rows());
                            return (!whole || voucher.isAllOf(selection)) && own.bearsOut.test(voucher, selection);
                        })
                        .orElseThrow(() -> new MissingDataException(
                                "expected a worker's voucher for those rows in " + file.path())));
        omissions = omissions.plus(signed.map(
                        found -> Voucher.decode(found.statement(), file.rows()).omissions())
                .orElse(file.omissions())
                .within(selection.ranges()));
        return signed;
    }
}
