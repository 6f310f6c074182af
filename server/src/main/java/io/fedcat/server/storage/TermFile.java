package io.fedcat.server.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.zip.CRC32C;

/**
 * The term and the vote, in one sector that is overwritten in place. An election waits for three of these writes in a
 * row. Replacing a file would make each wait twice for the file system's journal, and so for all else on the disk.
 *
 * <p>A disk writes a sector whole or not at all. If one ever does not, the checksum stops the node.
 */
public final class TermFile {
    private static final int SECTOR_BYTES = 512;
    private static final int CHECKED_BYTES = SECTOR_BYTES - Integer.BYTES;

    private final Path path;
    private long term;
    private String vote = "";

    public TermFile(Path directory) throws IOException {
        path = directory.resolve("vote");
        if (Files.exists(path)) {
            read();
        } else {
            // Under another name, since a new file's length can reach the disk before its contents do.
            Path draft = directory.resolve("vote.tmp");
            overwrite(draft, 0, "");
            Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
            DataDirectory.sync(directory);
        }
    }

    public long term() {
        return term;
    }

    /** Empty if it has not voted in this term. */
    public String vote() {
        return vote;
    }

    /** Returns once both are durable. */
    public void write(long newTerm, String newVote) throws IOException {
        overwrite(path, newTerm, newVote);
        term = newTerm;
        vote = newVote;
    }

    private void read() throws IOException {
        byte[] sector = Files.readAllBytes(path);
        if (sector.length != SECTOR_BYTES || ByteBuffer.wrap(sector).getInt(CHECKED_BYTES) != checksum(sector)) {
            throw new IOException(path + " is damaged.");
        }
        ByteReader in = new ByteReader(sector);
        term = in.number();
        vote = in.text();
    }

    private static void overwrite(Path file, long term, String vote) throws IOException {
        ByteBuffer sector = ByteBuffer.allocate(SECTOR_BYTES);
        sector.slice(0, CHECKED_BYTES)
                .put(new ByteWriter().number(term).text(vote).toArray());
        sector.putInt(CHECKED_BYTES, checksum(sector.array()));
        try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
            while (sector.hasRemaining()) {
                channel.write(sector);
            }
            channel.force(false);
        }
    }

    private static int checksum(byte[] sector) {
        CRC32C crc = new CRC32C();
        crc.update(sector, 0, CHECKED_BYTES);
        return (int) crc.getValue();
    }
}
