package io.fedcat.cli.table;

import io.fedcat.client.FedcatClient;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Makes relative locations absolute, since those who read a cut have other working directories. */
final class StoreDirectory {
    private static final Pattern ABSOLUTE = Pattern.compile("/|[A-Za-z][A-Za-z0-9+.-]*:");

    @Option(
            names = "--store-dir",
            paramLabel = "DIR",
            defaultValue = "${env:FEDCAT_STORE_DIR}",
            description =
                    "Where locations that are relative paths go. Default: FEDCAT_STORE_DIR, or else ./fedcat-data/<the cluster's id>.")
    @Nullable
    Path directory;

    static Path usualOf(String clusterId) {
        return Path.of("fedcat-data", clusterId);
    }

    /** Gives the sources of a table that a restore has lost the locations that they had. */
    List<SourceSpec> asBeforeARestore(FedcatClient catalog, TableName name, List<SourceSpec> sources) {
        return FormerStoreDirectories.ofLost(catalog, name, sources, directory)
                .map(former ->
                        sources.stream().map(source -> in(former, source)).toList())
                .orElse(sources);
    }

    /** The same for a source whose attachment a restore has lost. */
    SourceSpec asBeforeARestore(FedcatClient catalog, TableName name, SourceSpec source) {
        return FormerStoreDirectories.ofLostSource(catalog, name, source, directory)
                .map(former -> in(former, source))
                .orElse(source);
    }

    private static SourceSpec in(Path directory, SourceSpec source) {
        return isAbsolute(source.location())
                ? source
                : source.at(directory.resolve(source.location()).normalize().toString());
    }

    static boolean isAbsolute(String location) {
        return ABSOLUTE.matcher(location).lookingAt();
    }

    /** @param clusterId keeps a new cluster from the stores of an old one, whose tokens would fence its writers */
    SourceSpec resolve(SourceSpec source, Supplier<String> clusterId) {
        if (isAbsolute(source.location())) {
            return source;
        }
        return source.at(pathOf(source, clusterId).toString());
    }

    /** Whether the source is a log that is meant to be new, and is not. */
    boolean isUsedLog(SourceSpec source, Supplier<String> clusterId) {
        return source.kind() == SourceKind.LOG
                && !isAbsolute(source.location())
                && source.start().size() == 0
                && hasRecords(pathOf(source, clusterId));
    }

    /** A table that the catalog refused to create leaves a log with an identity and no records. */
    private static boolean hasRecords(Path log) {
        String[] names = log.toFile().list();
        return names != null
                && Stream.of(names)
                        .filter(name -> name.startsWith("lane-"))
                        .flatMap(lane ->
                                Stream.ofNullable(log.resolve(lane).toFile().list()))
                        .flatMap(Stream::of)
                        .anyMatch(name -> name.endsWith(".segment"));
    }

    private synchronized Path pathOf(SourceSpec source, Supplier<String> clusterId) {
        if (directory == null) {
            directory = usualOf(clusterId.get());
        }
        return directory.resolve(source.location()).toAbsolutePath().normalize();
    }
}
