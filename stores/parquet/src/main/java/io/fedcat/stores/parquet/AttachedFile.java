package io.fedcat.stores.parquet;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.stores.Conversion;
import io.fedcat.stores.FileBytes;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.SeekableInputStream;

/**
 * A file of an attached table as readers are shown it: its own pages, and then its {@link MendedFooter} if that differs. Whoever
 * opens the file by its path would miss that footer, so {@link LocalCopies} then makes a copy.
 */
public final class AttachedFile implements InputFile {
    private final InputFile original;
    private final List<FileField> fields;
    private final MendedFooter footer;
    private final long footerStart;

    /** What follows the pages. It is kept even if it is the file's own, since reading it again costs two requests on S3. */
    private final byte[] tail;

    /**
     * Reads the footer.
     *
     * @param ids of the fields that have none in the file, by their names
     * @param fields those that will be read
     */
    public AttachedFile(InputFile original, Map<String, Integer> ids, List<FileField> fields) {
        this.original = original;
        this.fields = fields;
        try (CheckedFile file = CheckedFile.open(original)) {
            ParquetFooter own = file.footer();
            if (FooterCheck.contradictsItself(own)) {
                throw FooterCheck.damaged(original.location());
            }
            this.footerStart = own.start();
            this.footer = new MendedFooter(own.metadata(), ids, fields);
            this.tail = footer.differs() ? ParquetFooter.encode(footer.metadata()) : own.tail();
        } catch (IOException e) {
            throw MissingDataException.unlessOutOfReach("could not read the footer of " + original.location(), e);
        }
    }

    private AttachedFile(AttachedFile file) throws IOException {
        this.original = file.original;
        this.fields = file.fields;
        this.footer = file.footer;
        this.footerStart = file.footerStart;
        this.tail = ParquetFooter.encode(footer.metadata());
    }

    /** For an engine with a Parquet reader of its own. This object is of no more use afterwards. */
    public FileBytes open() {
        try {
            if (!footer.needsConversion()) {
                return CheckedFile.open(this);
            }
            Map<Integer, Conversion> conversions = footer.leaveConversionsToReader();
            return CheckedFile.open(new AttachedFile(this)).needing(conversions);
        } catch (IOException e) {
            throw MissingDataException.unlessOutOfReach("could not read the footer of " + location(), e);
        }
    }

    public MendedFooter footer() {
        return footer;
    }

    /** @throws MisfitFileException unless each of the fields reads as Iceberg's readers read it */
    public AttachedFile requireReadable() {
        for (FileField field : fields) {
            String found = footer.misfits().get(field.id());
            if (found != null) {
                throw new MisfitFileException(
                        ("expected the attached file %s to hold the column '%s' as a %s; found %s. Have the Iceberg table's owner"
                                        + " rewrite the file or add a name mapping, and attach the table again with --replace")
                                .formatted(location(), field.name(), field.type(), found));
            }
        }
        return this;
    }

    static boolean isMended(InputFile file) {
        return file instanceof AttachedFile attached && attached.footer.differs();
    }

    public long footerStart() {
        return footerStart;
    }

    @Override
    public long getLength() {
        return footerStart + tail.length;
    }

    @Override
    public SeekableInputStream newStream() {
        return new Stream(original.newStream());
    }

    @Override
    public String location() {
        return original.location();
    }

    @Override
    public boolean exists() {
        return original.exists();
    }

    private final class Stream extends PositionedStream {
        Stream(SeekableInputStream pages) {
            super(pages);
        }

        @Override
        int readAt(long position, byte[] into, int offset, int most) throws IOException {
            if (position >= getLength()) {
                return -1;
            }
            if (position < footerStart) {
                return originalAt(position).read(into, offset, (int) Math.min(most, footerStart - position));
            }
            int count = (int) Math.min(most, getLength() - position);
            System.arraycopy(tail, (int) (position - footerStart), into, offset, count);
            return count;
        }
    }
}
