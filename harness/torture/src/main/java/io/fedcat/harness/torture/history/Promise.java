package io.fedcat.harness.torture.history;

/** What can be broken, under its number in docs/promises.md. */
public enum Promise {
    SAVED_IS_KEPT("1.1", "a saved request is never lost"),
    CUT_INCLUDES_SAVED("1.2", "a fresh cut includes every commit saved before it"),
    ALL_OR_NOTHING("1.3", "a commit applies fully or not at all"),
    READS_ARE_FRESH("1.4", "the other reads are as fresh as cuts"),
    ONE_VERSION("2.1", "a cut is exactly what the commits up to its version left"),
    ONE_SCHEMA("2.2", "every source has one field for each column"),
    EVERY_ROW_ONCE("2.3", "every published row is in exactly one source"),
    MOVES_CHANGE_NO_ROW("2.4", "a hand-off, fold or schema change alters no row"),
    NO_NEEDLESS_REFUSAL("2.5", "work is refused only for a conflict with what it touched"),
    ONE_VERSION_EACH("3.1", "each saved commit, and nothing else, raises the version by one"),
    COMMITS_IN_ORDER("3.2", "a later commit gets a higher version"),
    CUTS_IN_ORDER("3.3", "a later cut is not older"),
    CLIENT_IN_ORDER("3.4", "one client delivers its cuts in version order"),
    TOKENS_RISE("4.1", "a later claim gets a higher token"),
    ONE_HOLDER("4.2", "a lane has at most one live claim of each kind"),
    ENDED_FOR_GOOD("4.3", "an ended claim never lives again"),
    FENCED("4.4", "a commit takes effect only under live claims that cover it"),
    CLAIM_LASTS("4.5", "a claim lasts for its lifetime"),
    NEEDS_MAJORITY("5.1", "without a majority nothing is served or decided"),
    REFUSES_IN_TIME("5.2", "a node without a majority says so within 2 seconds"),
    CUT_IS_PINNED("5.3", "the horizon stays at or below a served cut while it is pinned"),
    HORIZON("5.4", "the horizon never goes back, nor passes the newest version or a named pin"),
    NAMED_PINS("5.5", "any version from the horizon on can be pinned and read"),
    DATA_IS_KEPT("5.6", "what a version from the horizon on uses is not collected"),
    SPACE_IS_FREED("5.7", "what only unpinned versions used is freed"),
    SAME_OUTCOME("6.2", "a request takes effect once, and a retry gets its first outcome"),
    REMEMBERED("6.3", "an id is remembered for 15 minutes"),
    ID_REUSED("6.4", "another request under a used id is turned away"),
    NO_MISSED_CHANGE("7.2", "history lists every commit once, in order"),
    TRUE_ERRORS("8.1", "only bad input gets an error"),
    BAD_INPUT_IS_REJECTED("8.2", "bad input is rejected, and changes nothing"),
    NODES_STAY_UP("8.3", "no node stops without cause"),
    MAJORITY_SERVES("9.2", "a sound majority serves"),
    WAITS_FOR_ALL("9.3", "a rebooted voter says whom it waits for"),
    VOTERS_CHANGE("9.6", "voters can be added and removed"),
    STOPS_GENTLY("9.7", "a node that gets SIGTERM makes no call fail"),
    STALLED_DISK("9.8", "a voter whose disk has stalled gives way to the others"),
    REPLICA_SERVES("10.5", "a read replica that reaches a serving voter serves"),
    REPLICAS_LISTED("10.6", "the voters list the read replicas that run"),
    BACKUP_IS_ONE_VERSION("11.1", "a backup is one version, with every commit saved before it"),
    RESTORE_REUSES_NOTHING("11.2", "a restored cluster gives out no version, token or id of the old one"),
    LOST_VERSIONS("11.3", "a request that names a lost version is told of the restore"),
    QUARANTINE("11.4", "a restored table is left alone until its quarantine is lifted"),
    TAKEOVER("11.5", "a sound backup passes its check, and the old catalog then changes nothing that it shows"),
    RESTORE_KEEPS("11.6", "what a restore finds in a store stays there"),
    ONE_COMMIT("13.1", "a statement is saved as one commit or not at all, and as its sender was told"),
    EDITS_LAST("13.3", "an edited table shows what its records, statements and corrections leave"),
    EACH_CHANGE_ONCE("13.5", "runs of changes with one cursor give each row once"),
    EACH_KEY_ONCE("13.7", "a keyed table shows each key's latest row, once"),
    CLIENT_MOVES("zones", "a client whose zone is lost reads from another"),
    OVERLOAD_IS_TOLD("overload", "a read that is turned away is told when to come back"),
    NO_NEEDLESS_OVERLOAD("capacity", "a cluster that has the capacity turns no work away"),
    COMMITS_FLOW("sustained", "commits do not stall, however much history they leave"),
    COMES_BACK("recovery", "after an outage under load, the service comes straight back"),
    ACCESS_IS_FRESH("security", "a read obeys every change of keys and grants saved before it"),
    PROGRESS("progress", "after healing, every voter serves and all work gets done"),
    SCENARIO("scenario", "the run did what it set out to do");

    private final String number;
    private final String text;

    Promise(String number, String text) {
        this.number = number;
        this.text = text;
    }

    @Override
    public String toString() {
        return number + ": " + text;
    }
}
