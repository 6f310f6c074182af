package io.fedcat.engines.rest.plan;

import com.fasterxml.jackson.core.JsonGenerator;
import io.fedcat.engines.rest.export.Plannable;
import io.fedcat.model.error.ErrorCode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.expressions.ExpressionParser;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.util.JsonUtil;

/** Writes a plan as Iceberg's REST protocol has it. Iceberg's own writer would first need every task as an object. */
public final class PlanReply {
    private static final int SMALL_BYTES = 2 << 20;
    private static final long PATIENCE_SECONDS = 10;

    /** Each task repeats it. */
    private static final int LONGEST_RESIDUAL = 512;

    private final long mostBytes;

    /** One plan at a time may grow large. */
    private final Semaphore large = new Semaphore(1);

    public PlanReply(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    public byte[] of(Plannable snapshot, ScanRequest request) {
        ScanFilter filter = ScanFilter.of(request.filter(), snapshot.table().schema(), request.caseSensitive());
        try (Draft draft = new Draft(ExpressionParser.toJson(filter.residual()))) {
            draft.begin();
            snapshot.plan(filter.files(), draft::add);
            return draft.finish();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private final class Draft implements AutoCloseable {
        private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        private final JsonGenerator json = JsonUtil.factory().createGenerator(bytes);
        private final List<DeleteFile> deletes = new ArrayList<>();
        private final IdentityHashMap<DeleteFile, Integer> places = new IdentityHashMap<>();
        private final String residual;
        private boolean isLarge;

        Draft(String residual) throws IOException {
            this.residual = residual.length() <= LONGEST_RESIDUAL
                    ? residual
                    : ExpressionParser.toJson(Expressions.alwaysTrue());
        }

        void begin() throws IOException {
            json.writeStartObject();
            json.writeStringField("status", "completed");
            json.writeStringField("plan-id", "completed");
            json.writeArrayFieldStart("file-scan-tasks");
        }

        void add(Plannable.Task task) {
            requireRoom();
            try {
                json.writeStartObject();
                json.writeObjectFieldStart("data-file");
                json.writeNumberField("spec-id", 0);
                json.writeStringField("content", "data");
                json.writeStringField("file-path", task.path());
                json.writeStringField("file-format", "parquet");
                json.writeArrayFieldStart("partition");
                json.writeEndArray();
                json.writeNumberField("file-size-in-bytes", task.bytes());
                json.writeNumberField("record-count", task.rows());
                json.writeEndObject();
                if (task.deletes() != null) {
                    json.writeArrayFieldStart("delete-file-references");
                    json.writeNumber(places.computeIfAbsent(task.deletes(), this::append));
                    json.writeEndArray();
                }
                json.writeFieldName("residual-filter");
                json.writeRawValue(residual);
                json.writeEndObject();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        byte[] finish() throws IOException {
            json.writeEndArray();
            json.writeArrayFieldStart("delete-files");
            for (DeleteFile file : deletes) {
                requireRoom();
                ContentFileParser.toJson(file, PartitionSpec.unpartitioned(), json);
            }
            json.writeEndArray();
            json.writeEndObject();
            json.close();
            return bytes.toByteArray();
        }

        @Override
        public void close() {
            if (isLarge) {
                large.release();
            }
        }

        private int append(DeleteFile file) {
            deletes.add(file);
            return deletes.size() - 1;
        }

        private void requireRoom() {
            if (bytes.size() > mostBytes) {
                throw ErrorCode.TOO_LARGE.exception(
                        "expected a plan of at most %s MiB; found more. Filter the scan, give the front a larger heap, or leave the header %s out",
                        mostBytes >> 20, ScanRequest.HEADER);
            }
            if (!isLarge && bytes.size() > SMALL_BYTES) {
                isLarge = awaitTurn();
                if (!isLarge) {
                    throw ErrorCode.UNAVAILABLE.exception(
                            "expected memory for this plan; found the front busy with other large ones. Try again");
                }
            }
        }

        private boolean awaitTurn() {
            try {
                return large.tryAcquire(PATIENCE_SECONDS, TimeUnit.SECONDS);
            } catch (InterruptedException closing) {
                Thread.currentThread().interrupt();
                return false;
            }
        }
    }
}
