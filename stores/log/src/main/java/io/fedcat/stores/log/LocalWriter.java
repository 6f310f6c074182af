package io.fedcat.stores.log;

import io.fedcat.data.error.StoreException;
import io.fedcat.stores.LogWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Appends one frame to each lane, for as long as its file is there. */
record LocalWriter(LocalLog log, WriterFile file) implements LogWriter {
    @Override
    public Map<Integer, Long> append(Map<Integer, List<byte[]>> records) {
        // First, because an input cannot be mended once a part of its batch is written.
        records.values().forEach(Frame::payloadBytesOf);
        Map<Integer, Long> ends = new TreeMap<>();
        records.forEach((lane, own) -> ends.put(lane, log.append(lane, own, file::require)));
        return ends;
    }

    @Override
    public void close() {
        try {
            file.delete();
        } catch (StoreException e) {
            // An empty file that stays does no harm, while a failure here would have finished work repeated.
        }
    }
}
