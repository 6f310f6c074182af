package io.fedcat.workers.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import io.fedcat.model.error.CatalogException;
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
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The records of {@link InputFormat#CSV}. It throws {@link CatalogException}, naming the line, on bad syntax. */
public final class CsvRecords {
    private static final Pattern OTHER_SEPARATOR = Pattern.compile("[;\\t|]");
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
     * @param isSpaced whether a space follows each of its commas. The spaces around fields are then no part of them, unless they are in quotes.
     */
    public record Header(List<String> names, boolean isSpaced) {}

    private final CsvParser parser;
    private final EmptyRows emptyRows;
    private final LongSupplier linesBefore;
    private final List<@Nullable String> fields = new ArrayList<>();
    private Header header = new Header(List.of(), false);
    private int line;

    private CsvRecords(Reader text, EmptyRows emptyRows, LongSupplier linesBefore) throws IOException {
        this.parser = CSV.createParser(text);
        this.emptyRows = emptyRows;
        this.linesBefore = linesBefore;
    }

    /** Reads the header. */
    public static CsvRecords fromStart(InputStream input, EmptyRows emptyRows) {
        try {
            CsvRecords records = new CsvRecords(InputFormat.strictUtf8(input), emptyRows, () -> 0);
            records.readHeader();
            return records;
        } catch (IOException e) {
            throw InputFormat.explain(e, 0);
        }
    }

    /**
     * @param input begins with a record
     * @param linesBefore is asked only for a message
     */
    public static CsvRecords afterHeader(
            InputStream input, Header header, EmptyRows emptyRows, LongSupplier linesBefore) throws IOException {
        CsvRecords records = new CsvRecords(new InputStreamReader(input, UTF_8.newDecoder()), emptyRows, linesBefore);
        records.follow(header);
        return records;
    }

    public Header header() {
        return header;
    }

    /** Goes to the next record, if there is one. Blank lines are skipped here: Jackson's own way also strips the spaces that a row begins with. */
    public boolean advance() {
        int width = header.names().size();
        while (readFields()) {
            if (fields.size() != width) {
                if (!isBlank()) {
                    throw InputFormat.malformed(line(), "expected %d fields; found %d".formatted(width, fields.size()));
                }
            } else if (emptyRows == EmptyRows.KEEP
                    || fields.get(0) != null
                    || fields.stream().anyMatch(Objects::nonNull)) {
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

    private void readHeader() {
        do {
            if (!readFields()) {
                return;
            }
        } while (isBlank());
        List<String> found = fields.stream()
                .map(name -> name == null ? "" : name.strip().replaceFirst("^\"(.*)\"$", "$1"))
                .toList();
        if (found.size() == 1 && OTHER_SEPARATOR.matcher(found.get(0)).find()) {
            throw InputFormat.malformed(
                    line(),
                    "expected commas between the fields; found semicolons, tabs or bars. Export the file with commas");
        }
        if (found.contains("") || new HashSet<>(found).size() < found.size()) {
            throw InputFormat.malformed(line(), "expected a name of its own for each column; found " + found);
        }
        follow(new Header(
                found,
                found.size() > 1 && fields.stream().skip(1).allMatch(name -> name != null && name.startsWith(" "))));
    }

    private void follow(Header found) {
        header = found;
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
        return fields.size() <= 1 && fields.stream().allMatch(field -> field == null || field.isBlank());
    }
}
