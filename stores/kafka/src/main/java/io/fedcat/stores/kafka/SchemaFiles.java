package io.fedcat.stores.kafka;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.error.StoreException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.SchemaNormalization;

/** Parses the files of a directory of Avro schemas. One may name a type that another defines, and several may be versions of one type. */
final class SchemaFiles {
    private SchemaFiles() {}

    /** Registries and other languages' libraries accept names and defaults that Java's refuses. Neither changes how a record is read. */
    static Schema.Parser parser() {
        return new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
    }

    /**
     * A fingerprint leaves out logical types, so two files could give the same bytes different values.
     *
     * @throws AvroRuntimeException if a file is no schema, even with the others' types
     */
    static Map<Long, Schema> byFingerprint(Map<Path, String> texts) {
        Map<Long, Schema> found = new HashMap<>();
        Map<Path, String> left = new TreeMap<>(texts);
        while (!left.isEmpty()) {
            List<Schema> known = List.copyOf(found.values());
            AvroRuntimeException failure = null;
            int before = left.size();
            for (Path file : List.copyOf(left.keySet())) {
                try {
                    parse(requireNonNull(left.get(file)), known).forEach(schema -> add(schema, file, found));
                    left.remove(file);
                } catch (AvroRuntimeException perhapsOfALaterFile) {
                    failure = new AvroRuntimeException(file.getFileName() + ": " + perhapsOfALaterFile.getMessage());
                }
            }
            if (failure != null && left.size() == before) {
                throw failure;
            }
        }
        return found;
    }

    /**
     * The schema with each version of the types that it names. A wrong guess does no harm, since it has another fingerprint than any
     * record.
     */
    private static List<Schema> parse(String text, List<Schema> known) {
        Map<String, Schema> named = new HashMap<>();
        List<Schema> versions = known.stream()
                .filter(schema -> schema.getType() == Schema.Type.RECORD
                        || schema.getType() == Schema.Type.ENUM
                        || schema.getType() == Schema.Type.FIXED)
                .filter(schema -> isNamedIn(text, schema))
                .toList();
        versions.forEach(schema -> named.putIfAbsent(schema.getFullName(), schema));
        List<Schema> parsed =
                new ArrayList<>(List.of(parser().addTypes(named.values()).parse(text)));
        for (Schema version : versions) {
            Map<String, Schema> others = new HashMap<>(named);
            if (!version.equals(others.put(version.getFullName(), version))) {
                parsed.add(parser().addTypes(others.values()).parse(text));
            }
        }
        return parsed;
    }

    /** Whether the text uses a type's name, and does not define it. */
    private static boolean isNamedIn(String text, Schema type) {
        String name = "\"([^\"]+\\.)?" + Pattern.quote(type.getName()) + "\"";
        return Pattern.compile(name).matcher(text).find()
                && !Pattern.compile("\"name\"\\s*:\\s*" + name).matcher(text).find();
    }

    private static void add(Schema schema, Path file, Map<Long, Schema> found) {
        Schema other = found.putIfAbsent(SchemaNormalization.parsingFingerprint64(schema), schema);
        if (other != null && !other.equals(schema)) {
            throw new StoreException("expected one schema for each fingerprint; found a second in " + file);
        }
    }
}
