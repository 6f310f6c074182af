package io.fedcat.stores.parquet;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Values;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.io.FileIO;

/** An open file that a trusted writer has {@linkplain Signatures signed}. Any byte that is not as it was signed counts as damage. */
public final class SignedFile implements AutoCloseable {
    private final OwnFile file;
    private final Signatures.Verified verified;

    private SignedFile(OwnFile file, Signatures.Verified verified) {
        this.file = file;
        this.verified = verified;
    }

    /** It is empty for any other file, and for one whose statement fails the test. */
    public static Optional<SignedFile> open(
            FileIO io, DataFile listed, List<FileField> fields, Signatures.Verifier verifier, Predicate<byte[]> test) {
        Optional<OwnFile> opened = OwnFile.open(io, listed, fields);
        Optional<SignedFile> signed = Optional.empty();
        try {
            signed = opened.flatMap(own -> own.verify(verifier)
                    .map(verified -> new SignedFile(own, verified))
                    .filter(found -> test.test(found.statement())));
            return signed;
        } finally {
            if (signed.isEmpty()) {
                opened.ifPresent(OwnFile::close);
            }
        }
    }

    public byte[] statement() {
        return Values.bytes(verified.statement());
    }

    /** See {@link DataFile#digest}. */
    public String digest() {
        return verified.digest();
    }

    public Metrics metrics() {
        return file.metrics();
    }

    /** Closing the reader closes the file. */
    public BatchReader rows() {
        return file.rows();
    }

    /** As {@link Draft#addFile}. */
    public void addTo(Draft draft) {
        draft.add(file);
    }

    @Override
    public void close() {
        file.close();
    }
}
