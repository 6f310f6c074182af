package io.fedcat.cli.cluster;

import io.fedcat.cli.support.CatalogCommand;
import io.fedcat.cli.support.CommandFailure;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.cli.support.Grid;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.Voters;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "voter", description = "Change who votes, while the catalog serves.")
public final class VoterCommand extends CatalogCommand {
    private static final String MEMBER = "A running node, as name@host:httpPort:peerPort.";

    @Command(description = "List the voters, as a majority confirms them.")
    void list() {
        show(catalog().cluster().voters().join());
    }

    @Command(description = "Make a node a voter, once it has caught up. Safe to repeat.")
    void add(@Parameters(paramLabel = "MEMBER", description = MEMBER) Member member) {
        // A catalog that does not even list its voters is unavailable, and has been sent no change.
        catalog().cluster().voters().join();
        show(confirmed(catalog().cluster().addVoter(member)));
    }

    @Command(description = "Remove a voter, which may be down. Safe to repeat.")
    void remove(@Parameters(paramLabel = "NAME") String name) {
        boolean wasVoter = isVoter(name);
        Voters after = confirmed(catalog().cluster().removeVoter(name));
        if (!wasVoter) {
            note(name + " was not a voter");
        }
        show(after);
    }

    @Command(description = "Add one voter and then remove another. Safe to repeat.")
    void replace(
            @Parameters(paramLabel = "NAME", description = "The voter to remove.") String old,
            @Parameters(paramLabel = "MEMBER", description = MEMBER) Member member) {
        if (member.name().equals(old)) {
            throw ExitCode.USAGE.failure("expected a new name for the new voter. To give " + old
                    + " a new disk, just start it on an empty one");
        }
        boolean isNew = !isVoter(member.name());
        if (isNew && !isVoter(old)) {
            // A misspelt name would otherwise grow the cluster and remove nobody.
            throw ErrorCode.BAD_MEMBERSHIP.exception("expected a voter to replace; found that %s is none", old);
        }
        // In this order the data is never on fewer disks than before.
        confirmed(catalog().cluster().addVoter(member));
        if (isNew) {
            changed();
            note(member.name() + " was added");
        }
        show(confirmed(catalog().cluster().removeVoter(old)));
    }

    /** The client calls a change unavailable also if only its reply was lost. */
    private static Voters confirmed(CompletableFuture<Voters> change) {
        try {
            return change.join();
        } catch (CompletionException e) {
            Problem problem = Problem.of(e);
            if (problem.code() != ErrorCode.UNAVAILABLE) {
                throw e;
            }
            throw CommandFailure.unconfirmed(problem, "See 'fedcat voter list', or repeat the command.");
        }
    }

    private boolean isVoter(String name) {
        return catalog().cluster().voters().join().voters().stream()
                .anyMatch(voter -> voter.name().equals(name));
    }

    private void show(Voters voters) {
        Grid grid = new Grid("VOTER", "ROLE", "MEMBER");
        voters.voters()
                .forEach(voter -> grid.row(voter.name(), voter.equals(voters.leader()) ? "leader" : "follower", voter));
        print(voters, grid);
    }
}
