package io.fedcat.stores.iceberg.io;

import io.fedcat.data.error.NoPermissionException;
import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.StoreException;
import io.fedcat.stores.Outage;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.IOUtil;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.RangeReadable;
import org.apache.iceberg.io.SeekableInputStream;

/**
 * A file whose readers can tell what its store says from a failure to ask it. It fails with a {@link NotFoundException} or an early end
 * only on the store's word, and otherwise with an {@link OutOfReachException}. A read that is cut goes on at its position.
 */
public record ReachedFile(InputFile file, Outage outage) implements InputFile {
    /** For each read, so a long file may be cut any number of times. */
    private static final int RESUMPTIONS = 3;

    private static final int FORBIDDEN = 403;
    private static final int NOT_FOUND = 404;
    private static final int BEYOND_THE_END = 416;

    private interface Read {
        int from(SeekableInputStream in) throws IOException;
    }

    /** For whoever would report a loss. A reply to HEAD has no body, so its 404 may be a gateway's, or mean another server. */
    public static boolean isProvedAbsent(InputFile file) {
        if (file.exists()) {
            return false;
        }
        try (SeekableInputStream in = file.newStream()) {
            int unused = in.read();
            return false;
        } catch (NotFoundException proof) {
            return true;
        } catch (IOException e) {
            throw new OutOfReachException("could not read " + file.location(), e);
        }
    }

    /** Each FileIO has exceptions of its own. */
    public static <T> T asking(Outage outage, String what, Supplier<T> request) {
        return outage.call(() -> {
            try {
                return request.get();
            } catch (StoreException | NotFoundException known) {
                throw known;
            } catch (RuntimeException e) {
                throw failureTo(what, e);
            }
        });
    }

    /** For a request that has failed, though not by the store's word on a file. */
    public static OutOfReachException failureTo(String what, Exception e) {
        Throwable cause = e instanceof UncheckedIOException wrapper ? Objects.requireNonNull(wrapper.getCause()) : e;
        return hasStatus(e, FORBIDDEN)
                ? new NoPermissionException("could not " + what, cause)
                : new OutOfReachException("could not " + what, cause);
    }

    /** As the AWS SDK words it, which this module does not depend on. */
    private static boolean hasStatus(Throwable failure, int status) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(each -> String.valueOf(each.getMessage()).contains("Status Code: " + status));
    }

    @Override
    public long getLength() {
        try {
            return asking(outage, "read " + location(), file::getLength);
        } catch (OutOfReachException e) {
            if (hasStatus(e, NOT_FOUND) && isProvedAbsent(this)) {
                throw new NotFoundException("Location does not exist: %s", location());
            }
            throw e;
        }
    }

    @Override
    public SeekableInputStream newStream() {
        return new ResumingStream();
    }

    @Override
    public String location() {
        return file.location();
    }

    @Override
    public boolean exists() {
        return asking(outage, "look for " + location(), file::exists);
    }

    private final class ResumingStream extends SeekableInputStream implements RangeReadable {
        private final String what = "read " + location();
        private SeekableInputStream in = open();
        private long position;

        @Override
        public long getPos() {
            return position;
        }

        @Override
        public void seek(long to) {
            position = to;
        }

        @Override
        public int read() {
            int value = resuming(stream -> at(stream, position).read());
            position += value < 0 ? 0 : 1;
            return value;
        }

        @Override
        public int read(byte[] into, int offset, int most) {
            Objects.checkFromIndexSize(offset, most, into.length);
            int count = most == 0 ? 0 : resuming(stream -> at(stream, position).read(into, offset, most));
            position += Math.max(0, count);
            return count;
        }

        @Override
        public void readFully(long from, byte[] into, int offset, int count) throws IOException {
            int read = resuming(stream -> {
                if (stream instanceof RangeReadable ranges) {
                    ranges.readFully(from, into, offset, count);
                } else {
                    IOUtil.readFully(at(stream, from), into, offset, count);
                }
                return count;
            });
            if (read < 0) {
                throw new EOFException("expected %s bytes at %s; found the file's end".formatted(count, from));
            }
        }

        @Override
        public int readTail(byte[] into, int offset, int most) throws IOException {
            long length = getLength();
            int count = (int) Math.min(length, most);
            readFully(length - count, into, offset, count);
            return count;
        }

        @Override
        public void close() {
            try {
                in.close();
            } catch (IOException | RuntimeException ofAConnectionThatWasCut) {
                // Every byte that was asked for has come.
            }
        }

        /** Opening makes no request of an object store, and so is no sign of life. */
        private SeekableInputStream open() {
            return asking(new Outage(), "open " + location(), file::newStream);
        }

        /** Returns -1 if the file ends before what is read. */
        private int resuming(Read read) {
            return asking(outage, what, () -> {
                for (int resumed = 0; ; resumed++) {
                    try {
                        return read.from(in);
                    } catch (EOFException end) {
                        return -1;
                    } catch (IOException cut) {
                        // A timeout has been waited for, and repeated, by the FileIO.
                        if (resumed == RESUMPTIONS || cut instanceof InterruptedIOException) {
                            throw new UncheckedIOException(cut);
                        }
                        close();
                        in = open();
                    } catch (RuntimeException e) {
                        if (hasStatus(e, BEYOND_THE_END)) {
                            return -1;
                        }
                        // S3's stream translates this for a plain read, but not for a range.
                        if (e.getClass().getSimpleName().equals("NoSuchKeyException")) {
                            throw new NotFoundException(e, "Location does not exist: %s", location());
                        }
                        throw e;
                    }
                }
            });
        }

        private static SeekableInputStream at(SeekableInputStream stream, long wanted) throws IOException {
            if (stream.getPos() != wanted) {
                stream.seek(wanted);
            }
            return stream;
        }
    }
}
