package io.fedcat.harness.bench.write;

import io.fedcat.harness.bench.schedule.TablePlan;
import io.fedcat.harness.bench.workload.Workload;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Changes one table's schema, one change at a time, each against the newest schema. */
final class SchemaEditor {
    /** A change is timed from when it fell due, so its wait includes the changes ahead of it. */
    private record Pending(Workload.SchemaChanges.Op op, CommitTimer timer) {}

    private final Desk desk;
    private final SplittableRandom random;
    private final Queue<Pending> waiting = new ArrayDeque<>(1);
    private final boolean uniqueField;
    private @Nullable String lastFreed;

    /** Set once a catalog that has backups asks for a notice. The stores are imaginary, so there is none to write. */
    private boolean noticed;

    SchemaEditor(Desk desk, boolean uniqueField) {
        this.desk = desk;
        this.uniqueField = uniqueField;
        this.random = desk.random("schema");
    }

    void change(long dueAt, Workload.SchemaChanges.Op op) {
        CommitTimer timer = desk.timer("alter");
        timer.startAt(dueAt);
        waiting.add(new Pending(op, timer));
        if (waiting.size() == 1) {
            attempt();
        }
    }

    private void attempt() {
        desk.read(table -> {
            SchemaEdit edit = editOf(waiting.element().op, table.schema());
            desk.commit(
                    waiting.element().timer,
                    new Alter(table.name(), table.schema().id(), List.of(edit), noticed),
                    refusal -> {
                        noticed |= refusal.equals(Optional.of(ErrorCode.NOTICE_NEEDED));
                        if (refusal.isEmpty() && !(edit instanceof SchemaEdit.Add)) {
                            lastFreed = edit.column();
                        }
                        // A table with as many columns as the catalog allows would refuse another for ever.
                        if (refusal.isEmpty() || refusal.get() == ErrorCode.TOO_LARGE) {
                            waiting.remove().timer.abandon();
                        }
                        if (!waiting.isEmpty()) {
                            desk.after(0, this::attempt);
                        }
                    });
        });
    }

    private SchemaEdit editOf(Workload.SchemaChanges.Op op, Schema schema) {
        List<Column> columns = schema.columns();
        if (columns.size() > 1 && (op == Workload.SchemaChanges.Op.RENAME || op == Workload.SchemaChanges.Op.DROP)) {
            String column = columns.get(random.nextInt(1, columns.size())).name();
            return op == Workload.SchemaChanges.Op.DROP
                    ? new SchemaEdit.Drop(column)
                    : new SchemaEdit.Rename(column, unusedName(schema));
        }
        String name = op == Workload.SchemaChanges.Op.READD
                        && lastFreed != null
                        && schema.find(lastFreed).isEmpty()
                ? lastFreed
                : unusedName(schema);
        // The checker must know the key. No record is ever written, so the salt need not be a secret.
        return new SchemaEdit.Add(name, TablePlan.columnType(random), uniqueField, uniqueField ? 1 : 0);
    }

    private String unusedName(Schema schema) {
        String name = TablePlan.columnName(random);
        return schema.find(name).isEmpty() ? name : unusedName(schema);
    }
}
