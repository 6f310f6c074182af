package io.fedcat.model.change;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.Author;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes, updates and inserts rows, wherever they are: it kills some origins, and lists a manifest of new rows.
 *
 * @param source the table's first file store of its own
 * @param token of the edit claim, or with {@code screened} of the write claim on that log. New files must carry it.
 * @param schemaId the schema under which the rows were read and written, which must be the present one
 * @param editsBefore the present {@link Edits#count}
 * @param readAt the version at which the rows that it kills were read, or 0 if all of them were in files. It is refused if a
 *     correction has been saved since.
 * @param absorbs paths of listed dead files that leave the list, because {@code dead} holds their origins too
 * @param manifest whose rows have the origins from {@link Edits#written} on
 * @param rows how many those are
 * @param reset lets {@code dead} hold fewer origins than it absorbs. A salvage needs that to give up a lost dead file.
 * @param screened a log that the same commit has just published to, under the same token. The edit then kills only positions of that
 *     publish, which no cut has shown. So it needs no edit claim and no {@code editsBefore}, and conflicts with no other edit.
 * @param graves a file of the keys that were deleted from a keyed table. It is listed as a dead file without origins.
 * @param author whose lane its rows are in. It is absent below format level 14, and the rows are then in lane 0.
 * @param setsAside whether the origins that it kills are bad records that had been published
 */
public record Edit(
        TableName table,
        String source,
        long token,
        long schemaId,
        @Omittable long editsBefore,
        @Omittable long readAt,
        @Omittable List<String> absorbs,
        @Omittable @Nullable DeadFile dead,
        @Omittable @Nullable String manifest,
        @Omittable long rows,
        @Omittable boolean reset,
        @Omittable @Nullable String screened,
        @Omittable @Nullable String graves,
        @Omittable @Nullable Author author,
        @Omittable boolean setsAside)
        implements Change, Fenced {
    public Edit {
        Limits.identifier("a source name", source);
        Limits.notNegative("edits_before", editsBefore);
        Limits.notNegative("read_at", readAt);
        Limits.atMost("dead files", absorbs.size(), Limits.DEAD_FILES);
        absorbs = List.copyOf(absorbs);
        absorbs.forEach(path -> Limits.text("a dead file", path));
        if (dead != null) {
            Limits.text("a dead file", dead.path());
            Limits.between("a dead file's origins", dead.origins(), 1, Limits.ROWS_PER_EDIT);
        }
        if (manifest == null) {
            Limits.between("the rows of an edit without a manifest", rows, 0, 0);
        } else {
            Limits.text("a manifest", manifest);
            Limits.between("the rows of an edit", rows, 1, Limits.ROWS_PER_EDIT);
        }
        if (setsAside && reset) {
            throw ErrorCode.MALFORMED.exception("expected an edit that sets records aside to have no reset; found one");
        }
        if (graves != null) {
            Limits.text("a file of graves", graves);
        }
        if (screened != null) {
            Limits.identifier("a source name", screened);
            if (dead == null || manifest != null || reset || editsBefore != 0 || readAt != 0) {
                throw ErrorCode.MALFORMED.exception(
                        "expected a screening edit to have a dead file, and no manifest, reset, edits_before or read_at; found otherwise");
            }
        }
    }

    /** One that sets no published record aside. */
    public Edit(
            TableName table,
            String source,
            long token,
            long schemaId,
            long editsBefore,
            long readAt,
            List<String> absorbs,
            @Nullable DeadFile dead,
            @Nullable String manifest,
            long rows,
            boolean reset,
            @Nullable String screened,
            @Nullable String graves,
            @Nullable Author author) {
        this(
                table,
                source,
                token,
                schemaId,
                editsBefore,
                readAt,
                absorbs,
                dead,
                manifest,
                rows,
                reset,
                screened,
                graves,
                author,
                false);
    }

    /** One that leaves no graves. */
    public Edit(
            TableName table,
            String source,
            long token,
            long schemaId,
            long editsBefore,
            long readAt,
            List<String> absorbs,
            @Nullable DeadFile dead,
            @Nullable String manifest,
            long rows,
            boolean reset,
            @Nullable String screened) {
        this(
                table,
                source,
                token,
                schemaId,
                editsBefore,
                readAt,
                absorbs,
                dead,
                manifest,
                rows,
                reset,
                screened,
                null,
                null);
    }

    /** What a table's edits are once this one has been saved. */
    public Edits appliedTo(Edits before) {
        Set<String> absorbed = Set.copyOf(absorbs);
        List<DeadFile> files = new ArrayList<>(before.dead());
        files.removeIf(file -> absorbed.contains(file.path()));
        if (dead != null) {
            files.add(dead);
        }
        if (graves != null) {
            files.add(new DeadFile(graves, 0));
        }
        long count = before.count() + (screened == null ? 1 : 0);
        long killed = files.stream().mapToLong(DeadFile::origins).sum() - before.deadOrigins();
        return new Edits(
                count,
                reset ? count : before.resetAt(),
                before.written() + rows,
                files,
                before.setAside()
                        + (screened == null && !setsAside ? 0 : Math.min(killed, Long.MAX_VALUE - before.setAside())));
    }

    public Edit withDead(DeadFile file) {
        return new Edit(
                table,
                source,
                token,
                schemaId,
                editsBefore,
                readAt,
                absorbs,
                file,
                manifest,
                rows,
                reset,
                screened,
                graves,
                author,
                setsAside);
    }

    public Edit under(long laterSchemaId) {
        return new Edit(
                table,
                source,
                token,
                laterSchemaId,
                editsBefore,
                readAt,
                absorbs,
                dead,
                manifest,
                rows,
                reset,
                screened,
                graves,
                author,
                setsAside);
    }

    public Edit resetting() {
        return new Edit(
                table,
                source,
                token,
                schemaId,
                editsBefore,
                readAt,
                absorbs,
                dead,
                manifest,
                rows,
                true,
                screened,
                graves,
                author,
                setsAside);
    }

    /** This edit with a file of graves, or with none, in place of these. */
    public Edit withGraves(@Nullable String path, List<DeadFile> replaced) {
        List<String> all = Stream.concat(absorbs.stream(), replaced.stream().map(DeadFile::path))
                .toList();
        return new Edit(
                table,
                source,
                token,
                schemaId,
                editsBefore,
                readAt,
                all,
                dead,
                manifest,
                rows,
                reset,
                screened,
                path,
                author,
                setsAside);
    }

    public Edit by(Author named) {
        return new Edit(
                table,
                source,
                token,
                schemaId,
                editsBefore,
                readAt,
                absorbs,
                dead,
                manifest,
                rows,
                reset,
                screened,
                graves,
                named,
                setsAside);
    }

    public Edit ofBadRecords() {
        return new Edit(
                table,
                source,
                token,
                schemaId,
                editsBefore,
                readAt,
                absorbs,
                dead,
                manifest,
                rows,
                reset,
                screened,
                graves,
                author,
                true);
    }

    @Override
    public FormatLevel level() {
        if (setsAside) {
            return FormatLevel.LEVEL_15;
        }
        return author == null ? FormatLevel.LEVEL_12 : FormatLevel.LEVEL_14;
    }
}
