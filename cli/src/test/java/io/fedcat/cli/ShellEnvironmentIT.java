package io.fedcat.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.local.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The launcher, laid out as in a release, when a script runs it with a bare or unusual environment. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@EnabledOnOs(OS.LINUX)
@Tag(LocalCluster.REAL_NODES)
class ShellEnvironmentIT extends OnOneNode {
    /** The release's only jar points at this test's class path. */
    @BeforeAll
    static void install() throws IOException {
        Path launcher = Files.createDirectories(dir.resolve("bin")).resolve("fedcat");
        Files.copy(Path.of("..", "bin", "fedcat"), launcher, StandardCopyOption.COPY_ATTRIBUTES);
        String classPath = System.getProperty("surefire.test.class.path", System.getProperty("java.class.path"));
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes()
                .put(
                        Attributes.Name.CLASS_PATH,
                        Stream.of(classPath.split(File.pathSeparator))
                                .map(entry -> Path.of(entry).toUri().toASCIIString())
                                .collect(joining(" ")));
        Path jar = Files.createDirectories(dir.resolve("lib")).resolve("all.jar");
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    }

    @ParameterizedTest
    @CsvSource({"unset, UNUSED=1", "missing, LANG=C.UTF-8 LC_TIME=xx_XX.UTF-8"})
    void argumentsAndFileNamesAreUtf8WithoutAWorkingLocale(String name, String environment) throws Exception {
        Path definition = Files.writeString(dir.resolve(name + ".yaml"), """
                table: ports.%s
                columns: [{name: id, type: long, key: true}, {name: port, type: string}]
                sources: [{name: rows, kind: rows, lanes: 1, location: %s}]
                """.formatted(name, name));
        run("table create -f", definition, "--store-dir", dir).text();

        Run script = bash("""
                export %s TABLE=ports.%s
                trap 'rm København.csv' EXIT
                printf 'id,port\\n1,São Paulo\\n2,Oslo\\n' >København.csv
                fedcat ingest $TABLE København.csv >/dev/null
                fedcat correct $TABLE --key id=2 --set port=Málaga >/dev/null
                fedcat sql --csv "FROM $TABLE WHERE port = 'São Paulo' OR id = 2 ORDER BY id"
                """.formatted(environment, name));

        assertThat(script.text()).isEqualTo("id,port\n1,São Paulo\n2,Málaga\n");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "fedcat sql $'SELECT \\'M\\341laga\\''",
                "echo $'SELECT \\'M\\341laga\\'' | fedcat sql",
                "FEDCAT_STORES_FILE=$'\\341' fedcat clock"
            })
    void textThatCannotBeDecodedIsRefused(String script) throws Exception {
        assertThat(bash(script).assertFailed(ExitCode.USAGE, "UTF-8").out()).isEmpty();
    }

    @Test
    void noResultDependsOnTheTimeZoneOrTheLocale() throws Exception {
        Run script = bash("""
                export TZ=America/New_York LANG=th_TH.UTF-8 FEDCAT_JAVA_OPTS='-Duser.language=ar -Duser.country=EG'
                fedcat sql --json "SELECT t, {t: [t]} AS nested, [TIMESTAMP '2027-03-14 02:30'] AS skipped, year(t) AS y
                                   FROM (SELECT TIMESTAMPTZ '2027-11-07 05:30:00Z' AS t)"
                """);

        assertThat(script.text()).isEqualTo("""
                {"t":"2027-11-07T05:30:00Z","nested":{"t":["2027-11-07T05:30:00Z"]},\
                "skipped":["2027-03-14T02:30"],"y":2027}
                """);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "fedcat sql --csv 'FROM range(100000)' >/dev/full",
                "fedcat sql --csv 'FROM range(1000000000000)' | head -n 1",
                "fedcat clock >/dev/full"
            })
    void outputThatCannotBeWrittenFailsTheCommand(String script) throws Exception {
        bash(script).assertFailed(ExitCode.FAILED, "output is incomplete");
    }

    /** The script is a file, so that this JVM's own locale has no part in it. */
    private static Run bash(String script) throws IOException, InterruptedException {
        Path file = Files.writeString(dir.resolve("script"), "set -eo pipefail\n" + script);
        Path out = dir.resolve("out");
        Path err = dir.resolve("err");
        ProcessBuilder bash = new ProcessBuilder("bash", file.toString())
                .directory(dir.toFile())
                .redirectOutput(out.toFile())
                .redirectError(err.toFile());
        bash.environment().clear();
        bash.environment().put("PATH", dir.resolve("bin") + File.pathSeparator + System.getenv("PATH"));
        bash.environment().put("JAVA_HOME", System.getProperty("java.home"));
        bash.environment().put("FEDCAT_URL", cluster.catalogUrl());
        Process process = bash.start();
        cluster.own(process.toHandle());
        return new Run(process.waitFor(), Files.readString(out), Files.readString(err));
    }
}
