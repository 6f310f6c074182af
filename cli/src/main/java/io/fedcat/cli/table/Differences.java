package io.fedcat.cli.table;

import io.fedcat.model.change.AddLanes;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.LayoutSpec;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SetBadRecords;
import io.fedcat.model.change.SetLayout;
import io.fedcat.model.change.SetMovePolicy;
import io.fedcat.model.change.SetNewFields;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.change.UpsertSpec;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.BadRecords;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.LogField;
import io.fedcat.model.table.MovePolicy;
import io.fedcat.model.table.NewFields;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.location.Location;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** How a table differs from its file: the steps that lose nothing, and what is left for a person to decide. It does no I/O. */
final class Differences {
    /** @param change is given the table as the earlier steps left it */
    record Step(String text, Function<Table, Change> change) {}

    final List<Step> steps = new ArrayList<>();

    /** Each with the command that settles it. */
    final List<String> left = new ArrayList<>();

    /** What the table has gained by itself, or by a command that no file stands for. */
    final List<String> kept = new ArrayList<>();

    private final Table table;
    private final TableName name;
    private final TableDefinition wanted;
    private final ColumnChecks checks;

    Differences(Table table, TableDefinition wanted, ColumnChecks checks) {
        this.table = table;
        this.name = table.name();
        this.wanted = wanted;
        this.checks = checks;
        if (compareKeys()) {
            compareColumns();
            compareLayout();
        }
        wanted.sources().forEach(this::compareSource);
        for (Source source : table.sources()) {
            if (source.showsAttachedTable()) {
                kept.add("the attached table '%s'".formatted(source.name()));
            } else if (wanted.sources().stream().noneMatch(spec -> spec.name().equals(source.name()))) {
                leave("the file lacks the source '%s'".formatted(source.name()), "table detach", source.name());
            }
        }
    }

    /** Whether both are keyed alike. Otherwise their columns' fields do not compare. */
    private boolean compareKeys() {
        UpsertSpec spec = wanted.upsert();
        Upsert keyed = table.schema().upsert();
        if (spec != null && keyed == null) {
            leave("the file makes it keyed, which deletes each key's older rows", "table upsert");
        } else if (keyed != null
                && (spec == null
                        || !hasColumns(spec.orderBy())
                        || !spec.in(table.schema()).equals(keyed))) {
            leave("its upsert differs from the file's", "table upsert");
        }
        return table.schema().recordFormat()
                == (spec == null || spec.format() == null ? Upsert.Format.PLAIN : spec.format());
    }

    private void compareColumns() {
        List<Column> absent = new ArrayList<>();
        for (Column column : table.schema().columns()) {
            if (wanted.columns().stream().noneMatch(spec -> spec.name().equalsIgnoreCase(column.name()))) {
                if (mayBeGained(column)) {
                    kept.add("the column '%s', which the file lacks".formatted(column.name()));
                } else {
                    absent.add(column);
                    leave(
                            "the file lacks the column '%s'".formatted(column.name()),
                            "schema drop-column",
                            column.name());
                }
            }
        }
        for (ColumnSpec spec : wanted.columns()) {
            table.schema().find(spec.name()).ifPresentOrElse(column -> compare(column, spec), () -> add(spec, absent));
        }
    }

    private boolean mayBeGained(Column column) {
        return logs().anyMatch(log -> log.addsFields()
                && fieldOf(log, column).choice().since() > table.id()
                && !fieldOf(log, column).choice().exposed());
    }

    private void compare(Column column, ColumnSpec spec) {
        if (!column.name().equals(spec.name())) {
            leave(
                    "the file spells '%s' otherwise".formatted(column.name()),
                    "schema rename-column",
                    column.name(),
                    spec.name());
        }
        if (column.key() != spec.key()) {
            left.add("'%s' is %sa key in the file. A table's key cannot change"
                    .formatted(column.name(), spec.key() ? "" : "not "));
        } else if (column.type().widensTo(spec.type())) {
            alter(
                    "widen '%s' to %s".formatted(column.name(), spec.type()),
                    now -> checks.widening(now, new SchemaEdit.Widen(column.name(), spec.type())));
        } else if (!column.type().toString().equals(spec.type().toString())) {
            left.add("'%s' is of the type %s, which the file's %s cannot hold. Add another column"
                    .formatted(column.name(), column.type(), spec.type()));
        }
        for (SourceSpec source : wanted.sources()) {
            table.find(source.name())
                    .filter(present -> present.kind() == source.kind()
                            && (present.kind() == SourceKind.LOG
                                    || source.mapping().containsKey(spec.name())))
                    .map(present -> fieldOf(present, column).name())
                    .filter(field -> !field.equals(fieldIn(source, spec)))
                    .ifPresent(field -> leave(
                            "'%s' reads the field '%s' of '%s'".formatted(column.name(), field, source.name()),
                            "schema remap-column",
                            column.name(),
                            source.name(),
                            fieldIn(source, spec)));
        }
    }

    private void add(ColumnSpec spec, List<Column> absent) {
        List<String> fields = wanted.sources().stream()
                .filter(source -> source.kind() == SourceKind.LOG)
                .map(source -> fieldIn(source, spec))
                .distinct()
                .toList();
        Optional<Column> renamed = table.schema().columns().stream()
                .filter(column -> logs().anyMatch(
                                log -> fields.contains(fieldOf(log, column).name())))
                .filter(column -> wanted.columns().stream()
                        .noneMatch(other -> other.name().equalsIgnoreCase(column.name())))
                .findFirst()
                .or(() -> absent.stream()
                        .filter(column -> column.type().equals(spec.type()))
                        .findFirst());
        String field = fields.stream()
                .filter(own -> !own.equals(table.schema().recordFormat().pathOf(spec.name())))
                .findAny()
                .orElse(null);
        if (renamed.isPresent()) {
            leave(
                    "'%s' may be a new name of '%s'"
                            .formatted(spec.name(), renamed.get().name()),
                    "schema rename-column",
                    renamed.get().name(),
                    spec.name());
        } else if (spec.key()) {
            left.add("the file has the new key '%s'. A table's key cannot change".formatted(spec.name()));
        } else if (fields.size() > 1) {
            leave(
                    "'%s' has another field in each log".formatted(spec.name()),
                    "schema add-column",
                    spec.name(),
                    spec.type().toString());
        } else if (fields.stream().anyMatch(this::wasDropped)) {
            leave(
                    "the field of '%s' has been dropped, and may be personal data".formatted(spec.name()),
                    "schema add-column",
                    spec.name(),
                    spec.type().toString());
        } else {
            alter(
                    "add the column '%s'".formatted(spec.name()),
                    now -> checks.adding(now, new SchemaEdit.Add(spec.name(), spec.type(), false, 0, field, null)));
        }
    }

    private boolean wasDropped(String field) {
        return logs().map(Differences::newFieldsOf)
                .anyMatch(setting -> new NewFields(setting.policy(), List.of(), setting.dropped(), 0)
                        .leavesOut(LogField.parse(field).path()));
    }

    private void compareLayout() {
        LayoutSpec spec = new LayoutSpec(wanted.partitionBy(), wanted.sortBy());
        boolean isSame;
        try {
            isSame = Objects.equals(spec.in(table.schema()), table.schema().layout());
        } catch (CatalogException namesANewColumn) {
            isSame = false;
        }
        if (!isSame) {
            steps.add(new Step(
                    "set the layout",
                    now -> new SetLayout(name, now.schema().id(), spec.partitionBy(), spec.sortBy())));
        }
    }

    private void compareSource(SourceSpec spec) {
        Source source = table.find(spec.name()).orElse(null);
        if (source == null) {
            leave(
                    "the file has the new source '%s', whose rows the table may have already".formatted(spec.name()),
                    "table attach",
                    "-f",
                    "FILE");
        } else if (source.kind() != spec.kind()) {
            left.add("'%s' is of the kind %s. Attach another source".formatted(spec.name(), source.kind()));
        } else if (!isAt(source, spec.location())) {
            leave(
                    "'%s' is at %s".formatted(spec.name(), source.location()),
                    "table relocate",
                    spec.name(),
                    spec.location());
        } else if (source.kind() != SourceKind.FILES) {
            compareLanes(source, spec);
            compareMove(source, spec);
            compareRecords(source, spec);
        }
    }

    /** A relative location was put under some directory when the table was made. */
    private static boolean isAt(Source source, String location) {
        if (StoreDirectory.isAbsolute(location)) {
            return source.location().equals(location);
        }
        Path tail = Path.of(Path.of(location).normalize().toString().replaceFirst("^(\\.\\./)+", ""));
        return source.location().startsWith("/") && Path.of(source.location()).endsWith(tail);
    }

    /** A topic's lanes follow its partitions. */
    private void compareLanes(Source source, SourceSpec spec) {
        int lanes = source.lanes().count();
        if (spec.lanes() > lanes && (source.kind() == SourceKind.ROWS || new Location(source.location()).isLocal())) {
            steps.add(new Step(
                    "give '%s' %s lanes".formatted(source.name(), spec.lanes()),
                    now -> new AddLanes(
                            name, now.schema().id(), source.name(), lanes, LaneVector.zeros(spec.lanes() - lanes))));
        } else if (spec.lanes() < lanes) {
            kept.add("the %s lanes of '%s'".formatted(lanes, source.name()));
        }
    }

    private void compareMove(Source source, SourceSpec spec) {
        MovePolicy move = spec.move();
        if (move == null && source.move() != null) {
            leave(
                    "the file has no move policy for '%s', whose rows could then expire".formatted(source.name()),
                    "table move",
                    source.name());
        } else if (move != null
                && !move.equals(source.move())
                && table.find(move.to()).isPresent()) {
            steps.add(new Step(
                    "move '%s' %s".formatted(source.name(), move),
                    now -> new SetMovePolicy(name, now.schema().id(), source.name(), move)));
        } else if (move != null && !move.equals(source.move())) {
            left.add("'%s' cannot move to '%s', which the table lacks".formatted(source.name(), move.to()));
        }
    }

    private void compareRecords(Source log, SourceSpec spec) {
        BadRecords bad = Objects.requireNonNullElse(spec.badRecords(), BadRecords.STOP);
        if (log.setsAside() != (bad == BadRecords.SET_ASIDE)) {
            steps.add(new Step(
                    "set bad_records of '%s' to %s".formatted(log.name(), bad),
                    now -> new SetBadRecords(name, now.schema().id(), log.name(), bad)));
        }
        NewFields setting = newFieldsOf(log);
        NewFields.Policy policy = Objects.requireNonNullElse(spec.newFields(), NewFields.Policy.REPORT);
        boolean takesMore = policy == NewFields.Policy.ADD || setting.policy() == NewFields.Policy.IGNORE;
        if (!spec.knownFields().equals(setting.known())) {
            leave(
                    "the known fields of '%s' differ, which decides what is left out".formatted(log.name()),
                    "table new-fields",
                    policy.toString(),
                    "--source",
                    log.name(),
                    "--known",
                    "PATHS");
        } else if (policy != setting.policy() && takesMore) {
            steps.add(new Step(
                    "set new_fields of '%s' to %s".formatted(log.name(), policy),
                    now -> new SetNewFields(
                            name,
                            now.schema().id(),
                            log.name(),
                            policy,
                            newFieldsOf(now.source(log.name())).known())));
        } else if (policy != setting.policy()) {
            leave(
                    "under the file's new_fields, '%s' would lose fields".formatted(log.name()),
                    "table new-fields",
                    policy.toString(),
                    "--source",
                    log.name());
        }
    }

    private static NewFields newFieldsOf(Source log) {
        return Objects.requireNonNullElse(log.newFields(), NewFields.DEFAULT);
    }

    private boolean hasColumns(List<String> names) {
        return names.stream().allMatch(column -> table.schema().find(column).isPresent());
    }

    private Stream<Source> logs() {
        return table.sources().stream().filter(source -> source.kind() == SourceKind.LOG);
    }

    private Field fieldOf(Source source, Column column) {
        return source.mapping().get(table.schema().columns().indexOf(column));
    }

    private String fieldIn(SourceSpec source, ColumnSpec column) {
        return source.mapping()
                .getOrDefault(column.name(), table.schema().recordFormat().pathOf(column.name()));
    }

    private void alter(String text, Function<Table, SchemaEdit> edit) {
        steps.add(new Step(text, now -> new Alter(name, now.schema().id(), List.of(edit.apply(now)))));
    }

    private void leave(String what, String command, String... arguments) {
        left.add("%s. If that is meant: fedcat %s %s"
                .formatted(
                        what,
                        command,
                        ProposalText.command(Stream.concat(Stream.of(name.toString()), Stream.of(arguments))
                                .toList())));
    }
}
