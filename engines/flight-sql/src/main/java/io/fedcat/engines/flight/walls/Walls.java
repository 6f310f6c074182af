package io.fedcat.engines.flight.walls;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Starts a program in Linux namespaces of its own, where it sees none of some secrets, changes only some directories, and cannot look into
 * another process. It keeps its user and its process id.
 *
 * @param secrets files and directories
 * @param readable what it must still see within a secret directory
 * @param writable the directories that it may change, or empty for all
 */
public record Walls(List<Path> secrets, List<Path> readable, Optional<List<Path>> writable) {
    /**
     * It takes the steps of a {@link View} from its arguments. A directory that is covered stays the working directory, which is how
     * its entries are still found. The second namespace of users takes away the right to undo the mounts.
     */
    private static final String SCRIPT = """
            set -e
            PATH=$PATH:/usr/bin:/bin home=$PWD user=$1 group=$2
            shift 2
            while [ "$1" != run ]; do
              case $1 in
                part) mount --rbind "$2" "$2" ;;
                freeze) mount -o remount,bind,ro "$2" ;;
                blank) mount --bind /dev/null "$2" ;;
                cover) cd "$2"; top=$2; mount -t tmpfs -o mode=755 none "$2" ;;
                keep)
                  to=$top/$2
                  [ -d "${to%/*}" ] || mkdir -p "${to%/*}"
                  if [ -L "./$2" ]; then cp -P "./$2" "$to"
                  elif [ -d "./$2" ]; then mkdir -p "$to"; mount --no-canonicalize --rbind "./$2" "$to"
                  elif [ -e "./$2" ]; then : >"$to"; mount --no-canonicalize --bind "./$2" "$to"
                  fi ;;
              esac
              shift 2
            done
            shift
            cd "$home" 2>/dev/null || cd /
            exec unshare --map-user="$user" --map-group="$group" -- "$@"
            """;

    /** The command that starts another behind the walls of a view. */
    public static List<String> around(View view, List<String> command) {
        UnixSystem self = new UnixSystem();
        List<String> all = new ArrayList<>(List.of(
                "unshare", "--map-root-user", "--mount", "--propagation", "slave", "sh", "-c", SCRIPT, "walls"));
        all.addAll(List.of(Long.toString(self.getUid()), Long.toString(self.getGid())));
        all.addAll(view.steps());
        all.add("run");
        all.addAll(command);
        return all;
    }

    /** What a program that started now would see. */
    public View view() throws IOException {
        return View.of(this);
    }

    /** Why this system cannot put them up, if it cannot. */
    public Optional<String> obstacle() throws InterruptedException {
        try {
            if (!Files.exists(View.MOUNTS)) {
                return Optional.of("it is not Linux");
            }
            Process trial = new ProcessBuilder(around(view(), List.of("true")))
                    .redirectErrorStream(true)
                    .start();
            try (InputStream output = trial.getInputStream()) {
                String said = new String(output.readAllBytes(), UTF_8).strip();
                return trial.waitFor() == 0 ? Optional.empty() : Optional.of(said);
            }
        } catch (IOException e) {
            return Optional.of(e.toString());
        }
    }

    /** All that the program must still find. */
    Stream<Path> needed() {
        return Stream.concat(readable.stream(), writable.stream().flatMap(List::stream));
    }
}
