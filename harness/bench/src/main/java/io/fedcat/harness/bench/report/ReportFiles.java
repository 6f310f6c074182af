package io.fedcat.harness.bench.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fedcat.model.codec.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes a report as JSON, and beside it as a page that needs no network. */
public final class ReportFiles {
    private static final ObjectMapper JSON = Json.mapper(new JsonFactory());

    private ReportFiles() {}

    /** Returns the page's path. */
    public static Path write(Report report, Path file) throws IOException {
        Files.createDirectories(file.toAbsolutePath().getParent());
        String json = toJson(report);
        Files.writeString(file, json + "\n");
        Path page = file.resolveSibling(file.getFileName().toString().replaceFirst("\\.json$", "") + ".html");
        try (InputStream template = ReportFiles.class.getResourceAsStream("report.html")) {
            Files.writeString(
                    page,
                    new String(template.readAllBytes(), UTF_8).replace("REPORT_JSON", json.replace("<", "\\u003c")));
        }
        return page;
    }

    /** JSON has no infinity. Most readers take 1e999 for it, whereas a null or a string could pass a test of "at most". */
    private static String toJson(Report report) throws IOException {
        StringWriter text = new StringWriter();
        JSON.writerWithDefaultPrettyPrinter()
                .writeValue(
                        new JsonGeneratorDelegate(JSON.createGenerator(text), false) {
                            @Override
                            public void writeNumber(double value) throws IOException {
                                writeNumber(Double.isInfinite(value) ? "1e999" : Double.toString(value));
                            }
                        },
                        report);
        return text.toString();
    }
}
