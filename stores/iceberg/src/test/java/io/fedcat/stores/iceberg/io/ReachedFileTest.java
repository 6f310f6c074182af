package io.fedcat.stores.iceberg.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.error.OutOfReachException;
import io.fedcat.stores.Outage;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.SeekableInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReachedFileTest {
    private final byte[] bytes = new byte[10_000];

    @Test
    void aReadThatIsCutAgainAndAgainGoesOnAtItsPosition() throws IOException {
        new Random(1).nextBytes(bytes);
        try (InputStream in = cutAfter(700).newStream()) {
            assertThat(in.readAllBytes()).isEqualTo(bytes);
        }
    }

    @Test
    void oneThatGetsNowhereIsOutOfReach() {
        assertThatThrownBy(() -> cutAfter(0).newStream().read())
                .isInstanceOf(OutOfReachException.class)
                .hasMessageContaining("was cut");
    }

    @Test
    void aLocalFileIsAbsentOnlyIfTheDiskSaysSo(@TempDir Path dir) throws IOException {
        LocalFileIO disk = new LocalFileIO();
        Path loop = Files.createSymbolicLink(dir.resolve("loop"), dir.resolve("loop"));
        InputFile behindALoop = disk.newInputFile(loop.resolve("file").toString());

        assertThatThrownBy(behindALoop::newStream).isInstanceOf(OutOfReachException.class);
        assertThatThrownBy(behindALoop::exists).isInstanceOf(OutOfReachException.class);
        assertThatThrownBy(behindALoop::getLength).isInstanceOf(OutOfReachException.class);
        assertThatThrownBy(disk.newInputFile(dir.resolve("none").toString())::newStream)
                .isInstanceOf(NotFoundException.class);
    }

    /** Each of its connections brings so many bytes. */
    private InputFile cutAfter(int count) {
        return new ReachedFile(
                new InputFile() {
                    @Override
                    public SeekableInputStream newStream() {
                        return new CutStream(count);
                    }

                    @Override
                    public long getLength() {
                        return bytes.length;
                    }

                    @Override
                    public String location() {
                        return "s3://lake/file";
                    }

                    @Override
                    public boolean exists() {
                        return true;
                    }
                },
                new Outage());
    }

    @SuppressWarnings("InputStreamSlowMultibyteRead") // The inherited method stops at a failure, as a socket does.
    private final class CutStream extends SeekableInputStream {
        private int left;
        private int position;

        CutStream(int left) {
            this.left = left;
        }

        @Override
        public long getPos() {
            return position;
        }

        @Override
        public void seek(long to) {
            position = (int) to;
        }

        @Override
        public int read() throws IOException {
            if (left-- <= 0) {
                throw new IOException("the connection was cut");
            }
            return position == bytes.length ? -1 : Byte.toUnsignedInt(bytes[position++]);
        }
    }
}
