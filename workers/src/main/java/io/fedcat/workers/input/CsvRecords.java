package io.fedcat.workers.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import io.fedcat.model.error.CatalogException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The records of {@link InputFormat#CSV}. It throws {@link CatalogException}, naming the line, on bad syntax. */
public final class CsvRecords {
    private static final Pattern OTHER_SEPARATOR = Pattern.compile("[;\\t|]");
    private static final CsvFactory CSV = CsvFactory.builder()
            .enable(CsvParser.Feature.EMPTY_UNQUOTED_STRING_AS_NULL)
            .build();

    private final CsvParser parser;
    private final LongSupplier linesBefore;
    private final List<@Nullable String> fields = new ArrayList<>();
    private List<String> names;
    private int line;

    private CsvRecords(Reader text, List<String> names, LongSupplier linesBefore) throws IOException {
        this.parser = CSV.createParser(text);
        this.names = names;
        this.linesBefore = linesBefore;
    }

    /** Reads the header. */
    public static CsvRecords fromStart(InputStream input) {
        try {
            CsvRecords records = new CsvRecords(InputFormat.strictUtf8(input), List.of(), () -> 0);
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
    public static CsvRecords afterHeader(InputStream input, List<String> names, LongSupplier linesBefore)
            throws IOException {
        return new CsvRecords(new InputStreamReader(input, UTF_8.newDecoder()), names, linesBefore);
    }

    /** There are none if the input is blank. */
    public List<String> names() {
        return names;
    }

    /** Goes to the next record, if there is one. Blank lines are skipped here: Jackson's own way also strips the spaces that a row begins with. */
    public boolean advance() {
        while (readFields()) {
            // With one column, a blank line is a null.
            if (fields.size() == names.size()) {
                return true;
            }
            if (!isBlank()) {
                throw InputFormat.malformed(
                        line(), "expected %d fields; found %d".formatted(names.size(), fields.size()));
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
        Map<String, @Nullable String> row = new HashMap<>();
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
        List<String> found =
                fields.stream().map(name -> name == null ? "" : name.strip()).toList();
        if (found.size() == 1 && OTHER_SEPARATOR.matcher(found.get(0)).find()) {
            throw InputFormat.malformed(
                    line(),
                    "expected commas between the fields; found semicolons, tabs or bars. Export the file with commas");
        }
        if (found.contains("") || new HashSet<>(found).size() < found.size()) {
            throw InputFormat.malformed(line(), "expected a name of its own for each column; found " + found);
        }
        names = found;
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
