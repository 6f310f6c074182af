package io.fedcat.server.rejoin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.server.runtime.Halt;
import io.fedcat.server.storage.Position;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node has promised its peers, kept in memory-backed storage outside the data directory. It outlives the process
 * and anything done to the disk, and dies with the boot. So it can be out of date only if the node has since opened on
 * another host, which its generation lets the other voters detect.
 */
public final class Witness implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Witness.class);
    private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

    /** A file of any other size has an earlier format, and counts as absent. */
    private static final int SIZE = 160;

    /**
     * @param generation tells this witness from those that the node has had on other hosts or in other boots
     * @param term the highest term voted in, acknowledged in or learnt of
     * @param floor the position that a candidate needs for this node's vote
     * @param acknowledged where the disk should end. Both positions fall when a leader has this node's log truncated.
     */
    public record Promises(long generation, long term, Position floor, Position acknowledged) {}

    private final Path path;
    private final String boot;

    /** The checksum of the member's name and address. A removed voter of the same name on this host uses the same file. */
    private final int owner;

    /** Not a channel, which an interrupt would close. Null where there is no memory-backed storage. */
    private final @Nullable RandomAccessFile file;

    private Optional<Promises> promises = Optional.empty();

    private Witness(Path path, String boot, Member member, @Nullable RandomAccessFile file) {
        this.path = path;
        this.boot = boot;
        this.owner = checksum(ByteBuffer.wrap(member.toString().getBytes(UTF_8)));
        this.file = file;
    }

    public static Witness at(Path path, Member member) throws IOException {
        if (!Files.isDirectory(path.toAbsolutePath().resolveSibling("")) || !Files.isReadable(BOOT_ID)) {
            LOG.warn(
                    "There is nowhere to keep {}, so after every restart this node will wait for all the other voters",
                    path);
            return new Witness(path, "", member, null);
        }
        Witness witness =
                new Witness(path, Files.readString(BOOT_ID).strip(), member, new RandomAccessFile(path.toFile(), "rw"));
        witness.promises = witness.decode(Files.readAllBytes(path));
        return witness;
    }

    /** Lets go of the file, whose contents stay. A node never does, but a simulation starts thousands in one process. */
    @Override
    public void close() {
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Empty after a reboot, and until this node has opened once. */
    Optional<Promises> read() {
        return promises;
    }

    void write(Promises current) {
        promises = Optional.of(current);
        if (file == null) {
            return;
        }
        try {
            // One small write, so that a kill leaves the old contents or the new.
            file.seek(0);
            file.write(encode(current));
        } catch (IOException e) {
            throw Halt.because("the witness " + path + " cannot be written", e);
        }
    }

    private byte[] encode(Promises value) {
        ByteWriter out = new ByteWriter(SIZE)
                .text(boot)
                .signed(owner)
                .number(value.generation)
                .number(value.term);
        value.floor.write(out);
        value.acknowledged.write(out);
        byte[] bytes = Arrays.copyOf(out.toArray(), SIZE);
        return ByteBuffer.wrap(bytes)
                .putInt(SIZE - Integer.BYTES, checksum(bytes))
                .array();
    }

    private Optional<Promises> decode(byte[] bytes) {
        if (bytes.length != SIZE || ByteBuffer.wrap(bytes).getInt(SIZE - Integer.BYTES) != checksum(bytes)) {
            return Optional.empty();
        }
        ByteReader in = new ByteReader(bytes);
        // The boot id guards against a directory that turns out not to be memory-backed.
        return in.text().equals(boot) && in.signed() == owner
                ? Optional.of(new Promises(in.number(), in.number(), Position.read(in), Position.read(in)))
                : Optional.empty();
    }

    private static int checksum(byte[] bytes) {
        return checksum(ByteBuffer.wrap(bytes, 0, SIZE - Integer.BYTES));
    }

    private static int checksum(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
