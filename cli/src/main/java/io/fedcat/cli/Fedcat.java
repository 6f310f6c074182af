package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.cli.backup.BackupCommand;
import io.fedcat.cli.cluster.ClusterCommand;
import io.fedcat.cli.cluster.NodeCommand;
import io.fedcat.cli.cluster.ServerCommand;
import io.fedcat.cli.cluster.UpCommand;
import io.fedcat.cli.cluster.VoterCommand;
import io.fedcat.cli.query.ChangesCommand;
import io.fedcat.cli.query.IcebergRestCommand;
import io.fedcat.cli.query.SqlCommand;
import io.fedcat.cli.query.SqlServerCommand;
import io.fedcat.cli.query.VerifyCommand;
import io.fedcat.cli.security.GrantCommand;
import io.fedcat.cli.security.KeyCommand;
import io.fedcat.cli.security.SecurityCommand;
import io.fedcat.cli.support.CommandFailure;
import io.fedcat.cli.support.Connection;
import io.fedcat.cli.support.Converters;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.cli.support.Failures;
import io.fedcat.cli.support.RunEnd;
import io.fedcat.cli.support.RunStart;
import io.fedcat.cli.support.UserText;
import io.fedcat.cli.table.ApplyCommand;
import io.fedcat.cli.table.CutCommand;
import io.fedcat.cli.table.SchemaCommand;
import io.fedcat.cli.table.TableCommand;
import io.fedcat.cli.worker.BadRecordsCommand;
import io.fedcat.cli.worker.CollectorCommand;
import io.fedcat.cli.worker.CorrectCommand;
import io.fedcat.cli.worker.CorrectorCommand;
import io.fedcat.cli.worker.FolderCommand;
import io.fedcat.cli.worker.IngestCommand;
import io.fedcat.cli.worker.LoadCommand;
import io.fedcat.cli.worker.MoverCommand;
import io.fedcat.cli.worker.PublisherCommand;
import io.fedcat.cli.worker.PurgeCommand;
import io.fedcat.cli.worker.RendererCommand;
import io.fedcat.cli.worker.SalvageCommand;
import io.fedcat.cli.worker.WorkersCommand;
import io.fedcat.cli.writer.ClaimCommand;
import io.fedcat.cli.writer.ClockCommand;
import io.fedcat.cli.writer.CommitCommand;
import io.fedcat.cli.writer.PinCommand;
import io.fedcat.model.ProcessDefaults;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code fedcat} command. */
@Command(
        name = "fedcat",
        description = "A transactional catalog that makes a log, a row store and files read as one table.",
        versionProvider = Release.class,
        synopsisSubcommandLabel = "COMMAND",
        footer = "%nA checkout and the laboratory's archive also have bench, bench-queries and torture.",
        exitCodeListHeading = "%nExit codes:%n",
        exitCodeList = {
            "0:Done.",
            "1:Failed.",
            "2:The command or its input is malformed.",
            "3:Refused by the catalog. Nothing has changed.",
            "4:Unknown. The change may have been saved, or may be yet.",
            "5:Unavailable. No majority answered.",
            "6:Partly done. As 2 or 3, but some changes were saved."
        })
public final class Fedcat {
    /** In the order in which the help lists them. */
    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            UpCommand.class,
            SqlCommand.class,
            SqlServerCommand.class,
            IcebergRestCommand.class,
            VerifyCommand.class,
            TableCommand.class,
            SchemaCommand.class,
            ApplyCommand.class,
            CutCommand.class,
            IngestCommand.class,
            LoadCommand.class,
            SalvageCommand.class,
            CorrectCommand.class,
            PurgeCommand.class,
            BadRecordsCommand.class,
            ChangesCommand.class,
            WorkersCommand.class,
            PublisherCommand.class,
            MoverCommand.class,
            CorrectorCommand.class,
            FolderCommand.class,
            RendererCommand.class,
            CollectorCommand.class,
            CommitCommand.class,
            ClaimCommand.class,
            PinCommand.class,
            ClockCommand.class,
            KeyCommand.class,
            GrantCommand.class,
            SecurityCommand.class,
            ServerCommand.class,
            ClusterCommand.class,
            VoterCommand.class,
            NodeCommand.class,
            BackupCommand.class);

    @Mixin(name = Connection.MIXIN)
    final Connection connection = new Connection();

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean help;

    @Option(names = "--version", versionHelp = true, description = "Show which release this is.")
    boolean version;

    private Fedcat() {}

    public static void main(String[] arguments) {
        runAndExit(COMMANDS, arguments);
    }

    /** Runs one of these commands as the whole work of this process. */
    public static void runAndExit(List<Class<?>> commands, String... arguments) {
        ProcessDefaults.pin();
        RunStart.isThatOfTheProcess();
        RunEnd.exit(run(
                commands,
                new PrintWriter(System.out, true, UTF_8),
                new PrintWriter(System.err, true, UTF_8),
                arguments));
    }

    /** Runs one command, and returns its exit code. */
    public static int run(PrintWriter out, PrintWriter err, String... arguments) {
        return run(COMMANDS, out, err, arguments);
    }

    private static int run(List<Class<?>> commands, PrintWriter out, PrintWriter err, String... arguments) {
        Fedcat fedcat = new Fedcat();
        CommandLine line = new CommandLine(fedcat);
        commandsFor(commands, List.of(arguments)).forEach(line::addSubcommand);
        Converters.register(line);
        Failures.register(line);
        try {
            UserText.checkInvocation(List.of(arguments));
            int exitCode = line.setOut(out)
                    .setErr(err)
                    .setCaseInsensitiveEnumValuesAllowed(true)
                    .setExpandAtFiles(false)
                    .setUsageHelpWidth(100)
                    .execute(arguments);
            // A PrintWriter throws nothing, so this is where every command learns that its output was lost.
            if (out.checkError()) {
                err.println("fedcat: the output is incomplete: its disk may be full, or its pipe closed."
                        + " Any change that the command made stands.");
                return exitCode == 0 ? ExitCode.FAILED.number() : exitCode;
            }
            return exitCode;
        } catch (CommandFailure undecodable) {
            err.println("fedcat: " + undecodable.getMessage());
            return undecodable.exitCode().number();
        } finally {
            fedcat.connection.close();
            out.flush();
            err.flush();
        }
    }

    /** Describing a command loads all that it mentions, so only those that the arguments name are described. */
    private static List<Class<?>> commandsFor(List<Class<?>> commands, List<String> arguments) {
        List<Class<?>> named = commands.stream()
                .filter(command ->
                        arguments.contains(command.getAnnotation(Command.class).name()))
                .toList();
        return named.isEmpty() ? commands : named;
    }
}
