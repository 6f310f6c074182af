# A secured cluster refused its own directories

Date: 2027-01-10. Area: security. Status: fixed. It was never released.

**How it showed.** Under umask 002, a user whose group is `users` could not ingest after `up --secured`: the group could change the directory that `table create` had just made.
And a confined runner refused a directory of root's, which every other process accepted.

**Cause.** Directories took the umask's rights. `Keepers` also counted rights that nobody can use, since `DIR/stores` is private. In a user namespace, root and all other users are `nobody`.

**Fix.** A new directory gives a group the right to write only if its parent does. Nothing is refused below a listed directory that only its owner may enter.
Below any other, a runner still refuses root's directories unless root owns the listed one. To trust `nobody` would trust every tenant.

**Test.** `KeepersTest`.
