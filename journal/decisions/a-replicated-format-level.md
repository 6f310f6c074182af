# A replicated format level

Date: 2027-01-08. Area: catalog. Status: in use.

**Problem.** The greeting, the log, the data directory, snapshots and backups each demanded one exact format. So any change of a format or a rule meant a stop, a backup and a restore,
which lost history and pins, and [once lost writes](../bugs/recovery/an-upgrade-by-backup-lost-later-writes.md). The running hash covers refusals, so even a changed limit makes mixed voters diverge.

**Choice.** `State` has a level. A release writes and decides at the catalog's level, and a tick raises it.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What raises it | A tick whose first byte is the level. The release of level 11 already halts there with "Upgrade this node" | A new kind of request: the old release would offer to *skip* it, and a skip makes that voter diverge. The leader by itself, once all support it: that ends the way back unasked |
| Who supports it | The leader asks every voter and replica at that moment, and silence refuses | Remembering announcements: a node may have been rolled back since. The node that takes the call asks too, since an old leader just hangs up on the new verb |
| The level of a new catalog | That of the founder's data directory, put into the first tick | Always the newest: disks that the old release founded could then not go back. An empty catalog at the newest: a replay of an old log would begin at the wrong level. A directory that only joins starts at 11, so a disk that is replaced during the upgrade can go back too |
| A restore | Starts at the newest. A backup is written at its catalog's level, so the old release can restore it until the switch | Keeping the backup's level: format 8 has none that runs, and there is no old node to share with |
| An old voter afterwards | `identity.json` is raised before the entry is published, so it refuses its disk. With an older or empty disk it stores entries, and halts at the first that it cannot read | Refusing its calls: it would wait for "silent" peers and advise vouching, which is false and dangerous |
| An old newcomer | Refused, and never counted as cleared | Letting it halt: it can be cleared before it applies the entry, and one voter plus a dead one is no majority |
| An old replica afterwards | The greeting ends in the supported level, and a reply with catalog data is withheld if the level has passed it *when the reply is ready* | Checking when the request arrives: a pull can wait across the switch |
| The level in a replica's changes | -1 where the version was, then the level | Trailing bytes: the tables run to the end. A fresh copy at the switch: a gap for the replica's readers |
| New requests before the switch | Refused before the log, with 422, by the node that takes them and by the leader | Only a refusal by the state machine: old voters halt at bytes that they cannot parse. Status 409 means an outcome to clients |
| Refusing an old client | `unknown_route`, with "Upgrade this client" | A new code: the old client cannot parse it, reports "expected a fedcat node", and loses the message |
| Cuts and history | Carry no level. A value that uses nothing new keeps its bytes, and `Table.level()` says who may read it | A level for each encoding: every cache of encoded tables would be needed once for each level |

**Safety.** The survey only protects availability. If a node is rolled back between the survey and the tick, it halts before it applies anything of the new level, which to Raft is a crash.
Elections and the read barrier are unchanged: an old node can confirm no read past the switch, because it never applies that entry.

**Evidence.** `StoredSamplesTest` replays some 1,300 entries that `3e28f9b0` logged under torture's load, and gets its running hash and its snapshot, byte for byte.
The runs between real builds (`harness/upgrade`) cover the rest.

**Limits.** No table needs level 12 for a client unless `Table.level()` says so, and history and schema lists are not guarded. Workers of the old release may run after the switch, and the catalog cannot see them.
The samples have local stores only. They lie at a fixed path, since manifests name absolute paths.
