import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;

/** Appends a sound frame to a local log's segment that has one record. Arguments: the segment, and the megabytes of the new record's text. */
public class AppendLongRecord {
    public static void main(String[] args) throws Exception {
        Path segment = Path.of(args[0]);
        String text = "x".repeat(Integer.parseInt(args[1]) << 20);
        byte[] record = ("{\"id\":2,\"text\":\"" + text + "\"}").getBytes(StandardCharsets.UTF_8);
        ByteBuffer payload = ByteBuffer.allocate(Integer.BYTES + record.length).putInt(record.length).put(record);
        ByteBuffer header = ByteBuffer.allocate(48).putInt(0xFEDCA701).putInt(1).putLong(1).putInt(1).putLong(System.currentTimeMillis());
        header.putInt(payload.capacity()).putInt(checksum(payload)).putInt(0).putLong(Files.size(segment));
        byte[] written = ByteBuffer.allocate(44).put(header.array(), 0, 40).putInt(checksum(header)).array();
        Files.write(segment, written, StandardOpenOption.APPEND);
        Files.write(segment, payload.array(), StandardOpenOption.APPEND);
    }

    private static int checksum(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.array());
        return (int) crc.getValue();
    }
}
