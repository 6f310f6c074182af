package io.fedcat.engines.rest.export;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.function.Supplier;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;

/** A small file whose bytes are gathered in the heap, and handed on when its stream is closed. */
record BufferedOutputFile(String location, Supplier<InputFile> written, Receiver receiver) implements OutputFile {
    interface Receiver {
        /** Returns how long the file is once it is stored. */
        long take(byte[] content) throws IOException;
    }

    @Override
    public PositionOutputStream create() {
        return new PositionOutputStream() {
            private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            private long stored = -1;

            @Override
            public long getPos() {
                return bytes.size();
            }

            @Override
            public long storedLength() {
                return stored < 0 ? getPos() : stored;
            }

            @Override
            public void write(int oneByte) {
                bytes.write(oneByte);
            }

            @Override
            public void write(byte[] some, int offset, int length) {
                bytes.write(some, offset, length);
            }

            @Override
            public void close() throws IOException {
                if (stored < 0) {
                    stored = receiver.take(bytes.toByteArray());
                }
            }
        };
    }

    @Override
    public PositionOutputStream createOrOverwrite() {
        return create();
    }

    @Override
    public InputFile toInputFile() {
        return written.get();
    }
}
