package io.fedcat.stores.parquet;

import org.apache.parquet.format.ColumnMetaData;

/**
 * One column of one row group, which can be put anywhere in any file.
 *
 * @param description whose offsets count from the chunk's own start
 * @param hasMisreadValue whether its encoder met one of the {@link MisreadValues}. For a stored chunk, the note of its file tells.
 */
@SuppressWarnings("ArrayRecordComponent") // Nothing changes or compares the bytes.
record EncodedChunk(ColumnMetaData description, byte[] bytes, boolean hasMisreadValue) {
    /** A copy of a chunk's description, for a place that lies so many bytes later. */
    static ColumnMetaData moved(ColumnMetaData chunk, long distance) {
        ColumnMetaData moved = chunk.deepCopy().setData_page_offset(chunk.getData_page_offset() + distance);
        return chunk.isSetDictionary_page_offset()
                ? moved.setDictionary_page_offset(chunk.getDictionary_page_offset() + distance)
                : moved;
    }
}
