package io.fedcat.acceptance;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.conditions.ArchConditions.be;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.Objects.requireNonNull;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaCall;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.properties.HasName;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceRule;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The arrows between the modules, as ARCHITECTURE.md draws them. */
class ArchitectureTest {
    /** What each module, or each in a directory, may use besides itself. */
    private static final Map<String, List<String>> ARROWS = new TreeMap<>(Map.ofEntries(
            Map.entry("model", List.of()),
            Map.entry("catalog", words("model")),
            Map.entry("client", words("model")),
            Map.entry("data", words("model")),
            Map.entry("server", words("model catalog")),
            Map.entry("stores/api", words("model data")),
            Map.entry("stores/parquet", words("model data stores/api")),
            Map.entry("stores/core", words("model data stores/api")),
            Map.entry("local", words("model catalog client server")),
            Map.entry("stores", words("model data stores/api stores/parquet")),
            Map.entry("scan", words("model client data stores/api stores/core")),
            Map.entry("writing", words("model client data stores/api stores/core scan")),
            Map.entry("ingest", words("model client data stores/api stores/core scan writing")),
            Map.entry("workers", words("model client data stores/api stores/core scan writing ingest")),
            Map.entry("recovery", words("model client data stores/api stores/core scan writing ingest workers")),
            Map.entry(
                    "engines",
                    words(
                            "model client data stores/api stores/parquet stores/core stores scan writing ingest workers statements")),
            Map.entry(
                    "statements",
                    words(
                            "model client data stores/api stores/parquet stores/core stores scan writing ingest workers recovery engines")),
            Map.entry(
                    "demo",
                    words(
                            "model client data stores/api stores/parquet stores/core local stores scan writing ingest workers recovery engines")),
            Map.entry(
                    "harness",
                    words(
                            "model client data stores/api stores/parquet stores/core local stores scan writing ingest workers recovery engines statements")),
            Map.entry(
                    "cli",
                    words(
                            "model catalog client data server stores/api stores/parquet stores/core local stores scan writing ingest workers recovery engines statements demo")),
            Map.entry("harness/lab", words("harness cli"))));

    /** Each is a package and one that it uses, which closes a cycle. Let this list only shrink. */
    private static final List<List<String>> USES_IN_CYCLES = List.of(
            List.of("harness.bench.run", "harness.bench.report"),
            List.of("harness.torture.workload", "harness.torture.workload.rows"),
            List.of("stores", "stores.core.cache"),
            List.of("stores.core", "stores"),
            List.of("workers.bad", "workers.keyed"),
            List.of("workers.edit", "workers.keyed"),
            List.of("workers.turn", "workers.edit"));

    private static final String ROOT =
            Path.of("..").toAbsolutePath().normalize().toUri().getPath();

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.fedcat");

    static Set<String> modules() {
        return ARROWS.keySet();
    }

    static Stream<String> directories() {
        return CLASSES.stream().map(ArchitectureTest::directoryOf).distinct().sorted();
    }

    @ParameterizedTest
    @MethodSource("modules")
    void aModuleUsesOnlyThoseThatItsArrowsPointTo(String module) {
        Stream<String> allowed = Stream.concat(Stream.of(module), requireNonNull(ARROWS.get(module)).stream());
        noClasses()
                .that(builtIn(Stream.of(module)))
                .should()
                .dependOnClassesThat(resideInAnyPackage("io.fedcat..").and(not(builtIn(allowed))))
                .check(CLASSES);
    }

    @Test
    void everyClassIsInAModuleThatHasArrows() {
        classes().should(be(builtIn(modules().stream()))).check(CLASSES);
    }

    @Test
    void amongTheEnginesOnlyTheSqlServerChangesRows() {
        noClasses()
                .that(inPackages(Stream.of("engines")).and(not(inPackages(Stream.of("engines.flight")))))
                .should()
                .dependOnClassesThat(inPackages(Stream.of("statements", "workers")))
                .check(CLASSES);
    }

    @ParameterizedTest
    @MethodSource("directories")
    void noPackageUsesOneThatUsesIt(String directory) {
        SliceRule rule = slices().matching("io.fedcat.(**)").should().beFreeOfCycles();
        for (List<String> use : USES_IN_CYCLES) {
            rule = rule.ignoreDependency(
                    resideInAnyPackage("io.fedcat." + use.get(0)), resideInAnyPackage("io.fedcat." + use.get(1)));
        }
        rule.check(CLASSES.that(DescribedPredicate.describe(
                "are in " + directory, type -> directoryOf(type).equals(directory))));
    }

    /** Replicas that apply the same log must reach the same state, so the list says what is allowed. */
    @Test
    void theCatalogUsesNoFilesSocketsThreadsClockOrRandomness() {
        DescribedPredicate<JavaClass> harmless = resideInAnyPackage(
                        "io.fedcat..",
                        "org.pcollections",
                        "org.jspecify.annotations",
                        "java.lang",
                        "java.lang.invoke",
                        "java.lang.runtime",
                        "java.nio",
                        "java.nio.charset",
                        "java.util",
                        "java.util.function",
                        "java.util.regex",
                        "java.util.stream")
                // Snapshots go to and from streams that the server opens.
                .or(belongToAnyOf(
                        InputStream.class,
                        OutputStream.class,
                        DataInputStream.class,
                        DataOutputStream.class,
                        IOException.class,
                        EOFException.class,
                        CRC32C.class,
                        SecureRandom.class, // Only for one class, as the next test says.
                        Duration.class));
        DescribedPredicate<HasName> exceptions = nameMatching(
                "java\\.lang\\.(Thread.*|Process.*|Runtime)|java\\.util\\.(.*Random|UUID|Date|.*Calendar|Timer.*)");
        DescribedPredicate<JavaCall<?>> impure = DescribedPredicate.describe(
                "read a clock or the environment, draw at random or fork",
                call -> call.getName()
                        .matches(
                                "nanoTime|currentTimeMillis|getenv|getProperty|identityHashCode|random|shuffle|parallel.*"));

        noClasses()
                .that(inPackages(Stream.of("catalog")))
                .should()
                .dependOnClassesThat(not(harmless).or(exceptions))
                .orShould()
                .callCodeUnitWhere(impure)
                .check(CLASSES);
    }

    /** The seed of that hash index keeps clients from choosing keys that collide. It changes no answer and no snapshot. */
    @Test
    void onlyTheIndexOfAPackedMapDrawsASecret() {
        noClasses()
                .that(inPackages(Stream.of("catalog")))
                .and()
                .doNotHaveFullyQualifiedName("io.fedcat.catalog.collections.PackedMap$Index")
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(SecureRandom.class)
                .check(CLASSES);
    }

    /** Once the process has ended, that call waits for any stranger that has been given its id. */
    @Test
    void nobodyWaitsForAChildProcessByItsId() {
        noClasses().should().callMethod(Process.class, "onExit").check(CLASSES);
    }

    private static List<String> words(String text) {
        return List.of(text.split(" ", -1));
    }

    /** It goes by where a class was built, since some packages are not named after their module. */
    private static DescribedPredicate<JavaClass> builtIn(Stream<String> modules) {
        List<String> names = modules.toList();
        return DescribedPredicate.describe(
                "are built in " + names, type -> names.contains(moduleOf(directoryOf(type))));
    }

    /** The directory or its nearest parent that has arrows. */
    private static String moduleOf(String directory) {
        int slash = directory.lastIndexOf('/');
        return ARROWS.containsKey(directory) || slash < 0 ? directory : moduleOf(directory.substring(0, slash));
    }

    private static String directoryOf(JavaClass type) {
        String file = type.getBaseComponentType()
                .getSource()
                .map(source -> source.getUri().getSchemeSpecificPart())
                .orElse("");
        int root = file.indexOf(ROOT);
        return root < 0 ? file : file.substring(root + ROOT.length()).replaceFirst("/target/.*", "");
    }

    private static DescribedPredicate<JavaClass> inPackages(Stream<String> names) {
        return resideInAnyPackage(names.map(name -> "io.fedcat." + name + "..").toArray(String[]::new));
    }
}
