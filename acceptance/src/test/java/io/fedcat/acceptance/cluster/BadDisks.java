package io.fedcat.acceptance.cluster;

import io.fedcat.local.LocalNode;
import java.nio.file.Path;

/** The ways in which a node can come back with less than it had. */
final class BadDisks {
    enum Disk {
        OLD,
        EMPTY
    }

    enum Witness {
        KEPT,
        LOST_IN_A_REBOOT
    }

    private BadDisks() {}

    static void damage(LocalNode node, Disk disk, Path yesterday, Witness witness) {
        switch (disk) {
            case OLD -> node.restoreDisk(yesterday);
            case EMPTY -> node.wipe();
        }
        if (witness == Witness.LOST_IN_A_REBOOT) {
            node.forgetWitness();
        }
    }
}
