package io.fedcat.stores;

/** How an engine that opens files by itself may read some columns of one. Only an attached file may need more than {@link Direct}. */
public sealed interface FileAccess {
    FileAccess DIRECT = new Direct();
    FileAccess AS_ROWS = new AsRows();

    /** The engine may open the file by itself. */
    record Direct() implements FileAccess {}

    /**
     * The file's footer would mislead it. {@link FileStore#copy} gives the file with another.
     *
     * @param variant differs between two such footers of one file
     * @param bytes the file's length with that footer
     */
    record Mended(String variant, long bytes) implements FileAccess {}

    /** Its values need converting, or its pages have unreliable bounds. It must use {@link FileStore#read}. */
    record AsRows() implements FileAccess {}
}
