package io.fedcat.cli.backup;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.server.backup.BackupDirectory;
import io.fedcat.server.raft.RestoreChoices;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that restores a backup. */
public final class RestoreOptions {
    @Option(
            names = "--keys",
            paramLabel = "keep|drop",
            description = "What becomes of the backup's access keys. Needed if it has any.")
    RestoreChoices.@Nullable Fate keys;

    @Option(
            names = "--grants",
            paramLabel = "keep|drop",
            description = "What becomes of the backup's grants. Needed if it has any.")
    RestoreChoices.@Nullable Fate grants;

    @Option(
            names = "--clock",
            paramLabel = "INSTANT",
            description = "Restore as if it were at least this late. An error names one if it is needed.")
    @Nullable
    Instant clock;

    public boolean areGiven() {
        return keys != null || grants != null || clock != null;
    }

    /** The file itself, or the newest backup of a directory that voters have written to. */
    public static Path fileAt(Path fileOrDirectory) {
        try {
            return Files.isDirectory(fileOrDirectory) ? new BackupDirectory(fileOrDirectory).newest() : fileOrDirectory;
        } catch (IOException e) {
            throw ExitCode.FAILED.failure("cannot read %s: %s".formatted(fileOrDirectory, e.getMessage()));
        }
    }

    /** Ends the command, before it has founded anything, if the backup needs an option that was not given. */
    public RestoreChoices choicesFor(Path file) {
        RestoreChoices choices = new RestoreChoices(keys, grants, clock);
        try {
            choices.requireMadeFor(BackupFile.read(file));
        } catch (IllegalArgumentException unanswered) {
            throw ExitCode.USAGE.failure(String.valueOf(unanswered.getMessage()));
        }
        return choices;
    }
}
