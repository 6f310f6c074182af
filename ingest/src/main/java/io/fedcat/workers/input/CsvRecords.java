package io.fedcat.workers.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import io.fedcat.model.error.CatalogException;
import io.fedcat.workers.edit.DateOrder;
import io.fedcat.workers.edit.SpacedRow;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The records of {@link InputFormat#CSV}. It throws {@link CatalogException}, naming the line, on bad syntax. */
public final class CsvRecords {
    private static final CsvFactory CSV = CsvFactory.builder()
            .enable(CsvParser.Feature.EMPTY_UNQUOTED_STRING_AS_NULL)
            .build();

    /** What a line without any value means. A spreadsheet writes one for an empty row, and a database for a row of nulls. */
    public enum EmptyRows {
        REFUSE,
        SKIP,
        KEEP
    }

    /**
     * @param names there are none if the input is blank
     * @param isSpaced whether a space follows each of its separators. The spaces around fields are then no part of them, unless they are in quotes.
     * @param isClosed whether a separator ends it, and so each line
     */
    public record Header(List<String> names, char separator, boolean isSpaced, boolean isClosed) {}

    private final CsvParser parser;
    private final CsvReading reading;
    private final EmptyRows emptyRows;
    private final LongSupplier linesBefore;
    private final List<@Nullable String> fields = new ArrayList<>();
    private Header header = new Header(List.of(), ',', false, false);
    private int[] dates = {};
    private int line;

    private CsvRecords(Reader text, char separator, CsvReading reading, LongSupplier linesBefore) throws IOException {
        this.parser = CSV.createParser(text);
        parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(separator));
        this.reading = reading;
        this.emptyRows = reading.emptyRows();
        this.linesBefore = linesBefore;
    }

    /** Reads the header. */
    public static CsvRecords fromStart(InputStream input, CsvReading reading) {
        try {
            CsvStart start = CsvStart.of(InputFormat.strictUtf8(input), reading.names());
            CsvRecords records = new CsvRecords(start.text(), start.separator(), reading, () -> 0);
            records.readHeader(start.separator());
            return records;
        } catch (IOException e) {
            throw InputFormat.explain(e, 0);
        }
    }

    /**
     * @param input begins with a record
     * @param linesBefore is asked only for a message
     */
    public static CsvRecords afterHeader(InputStream input, Header header, CsvReading reading, LongSupplier linesBefore)
            throws IOException {
        CsvRecords records = new CsvRecords(
                new InputStreamReader(input, UTF_8.newDecoder()), header.separator(), reading, linesBefore);
        records.follow(header);
        return records;
    }

    public Header header() {
        return header;
    }

    /** Goes to the next record, if there is one. Blank lines are skipped here: Jackson's own way also strips the spaces that a row begins with. */
    public boolean advance() {
        int width = header.names().size() + (header.isClosed() ? 1 : 0);
        while (readFields()) {
            if (fields.size() != width) {
                if (!isBlank()) {
                    throw InputFormat.malformed(line(), "expected %d fields; found %d".formatted(width, fields.size()));
                }
            } else if (header.isClosed() && !isBlank(fields.get(width - 1))) {
                throw InputFormat.malformed(
                        line(),
                        "expected a separator at the line's end, as in the header; found a value that has no name");
            } else if (emptyRows == EmptyRows.KEEP
                    || fields.get(0) != null
                    || fields.stream().anyMatch(Objects::nonNull)) {
                for (int place : dates) {
                    String text = fields.get(place);
                    fields.set(place, text == null ? null : inOrder(text.strip()));
                }
                return true;
            } else if (emptyRows == EmptyRows.REFUSE) {
                throw InputFormat.malformed(
                        line(),
                        "expected a value; found an empty row. Add --empty-rows skip to leave such rows out, or --empty-rows keep if they are rows of nulls");
            }
        }
        return false;
    }

    public @Nullable String field(int index) {
        return fields.get(index);
    }

    /** The one in which the record begins. */
    public long line() {
        return linesBefore.getAsLong() + line;
    }

    Map<String, ?> byName() {
        List<String> names = header.names();
        Map<String, @Nullable Object> row = SpacedRow.newRow(header.isSpaced());
        for (int i = 0; i < names.size(); i++) {
            row.put(names.get(i), fields.get(i));
        }
        return row;
    }

    /** A date that fits only the other order shows that those before it were misread. */
    private String inOrder(String text) {
        String iso = reading.dates().toIso(text);
        if (!DateOrder.UNKNOWN.toIso(iso).equals(iso)) {
            throw InputFormat.malformed(
                    line(), "expected dates in the order that --date-order names; found '%s'".formatted(text));
        }
        return iso;
    }

    private void readHeader(char separator) {
        do {
            if (!readFields()) {
                return;
            }
        } while (isBlank());
        boolean isClosed = fields.size() > 1 && isBlank(fields.get(fields.size() - 1));
        if (isClosed) {
            fields.remove(fields.size() - 1);
        }
        List<String> found = fields.stream()
                .map(name -> name == null ? "" : name.strip().replaceFirst("^\"(.*)\"$", "$1"))
                .toList();
        if (found.contains("") || new HashSet<>(found).size() < found.size()) {
            throw InputFormat.malformed(line(), "expected a name of its own for each column; found " + found);
        }
        follow(new Header(
                found,
                separator,
                separator != '\t'
                        && found.size() > 1
                        && fields.stream().skip(1).allMatch(name -> name != null && name.startsWith(" ")),
                isClosed));
    }

    private void follow(Header found) {
        header = found;
        dates = reading.datesAmong(found.names());
        int trimming = CsvParser.Feature.TRIM_SPACES.getMask();
        parser.overrideFormatFeatures(found.isSpaced() ? trimming : 0, trimming);
    }

    private boolean readFields() {
        try {
            if (parser.nextToken() == null) {
                return false;
            }
            line = parser.currentLocation().getLineNr();
            fields.clear();
            for (JsonToken token = parser.nextToken();
                    token != null && token != JsonToken.END_ARRAY;
                    token = parser.nextToken()) {
                fields.add(token == JsonToken.VALUE_NULL ? null : parser.getText());
            }
            return true;
        } catch (IOException e) {
            throw InputFormat.explain(e, linesBefore.getAsLong());
        }
    }

    private boolean isBlank() {
        return fields.size() <= 1 && fields.stream().allMatch(CsvRecords::isBlank);
    }

    private static boolean isBlank(@Nullable String field) {
        return field == null || field.isBlank();
    }
}
