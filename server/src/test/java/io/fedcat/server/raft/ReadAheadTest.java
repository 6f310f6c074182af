package io.fedcat.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import io.fedcat.model.access.Identity;
import io.fedcat.model.request.ReleaseClaim;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.Submission;
import io.fedcat.server.state.AttributedRequest;
import io.fedcat.server.state.Entries;
import io.fedcat.server.storage.SegmentLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ReadAheadTest {
    private static final int ENTRIES = 2000;

    @TempDir
    Path directory;

    @Test
    @Timeout(60)
    void laterEntriesAreParsedThoughAnEarlierOneCannotBe() throws IOException, InterruptedException {
        try (SegmentLog log = new SegmentLog(directory, Stores.SEGMENT_BYTES)) {
            log.append(LongStream.rangeClosed(1, ENTRIES)
                    .mapToObj(ReadAheadTest::record)
                    .toList());
            ReadAhead ahead = new ReadAhead();
            ahead.readFrom(log);
            int parsed = 0;
            for (long index = 1; index <= ENTRIES; index++) {
                List<Submission> requests = ahead.take(index, 0, ENTRIES);
                if (!requests.isEmpty()) {
                    assertThat(requests).extracting(Submission::request).containsExactly(new ReleaseClaim(index));
                }
                parsed += index > 100 ? requests.size() : 0;
                Thread.sleep(parsed == 0 ? 20 : 0);
                index = parsed == 0 && index >= 10 && index < 100 ? 100 : index;
            }
            assertThat(parsed).isPositive();
        }
    }

    private static byte[] record(long index) {
        Submission request = Submission.of(new RequestId(0, "n" + index), new ReleaseClaim(index));
        LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
        entry.setId(new LogId(index, 1));
        entry.setData(ByteBuffer.wrap(
                index == 5
                        ? new byte[] {99}
                        : Entries.submit(0, List.of(new AttributedRequest(Identity.ANYONE, request)))));
        return LogEntryV2CodecFactory.getInstance().encoder().encode(entry);
    }
}
