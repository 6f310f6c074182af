package io.fedcat.stores.parquet;

import io.fedcat.data.file.DataFile;
import java.util.HexFormat;
import java.util.Optional;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.SeekableInputStream;

/** Opens a file with a {@linkplain DataFile#digest digest}. {@link CheckedFile} and {@link SparseCopy} then take only the bytes that were signed. */
public record SignedFileIO(FileIO io, String digest) implements FileIO {

    private record Input(InputFile file, String digest) implements InputFile {
        @Override
        public long getLength() {
            return file.getLength();
        }

        @Override
        public SeekableInputStream newStream() {
            return file.newStream();
        }

        @Override
        public String location() {
            return file.location();
        }

        @Override
        public boolean exists() {
            return file.exists();
        }
    }

    /** What to read any file through. */
    public static FileIO of(FileIO io, DataFile file) {
        return file.digest().isEmpty() ? io : new SignedFileIO(io, file.digest());
    }

    /** It trusts only the file's own digest, and is empty for a file without one. */
    static Optional<Signatures.Verifier> verifierOf(InputFile file) {
        return file instanceof Input input
                ? Optional.of(
                        (digest, signature) -> HexFormat.of().formatHex(digest).equals(input.digest))
                : Optional.empty();
    }

    @Override
    public InputFile newInputFile(String path) {
        return new Input(io.newInputFile(path), digest);
    }

    @Override
    public InputFile newInputFile(String path, long length) {
        return new Input(io.newInputFile(path, length), digest);
    }

    @Override
    public OutputFile newOutputFile(String path) {
        return io.newOutputFile(path);
    }

    @Override
    public void deleteFile(String path) {
        io.deleteFile(path);
    }
}
