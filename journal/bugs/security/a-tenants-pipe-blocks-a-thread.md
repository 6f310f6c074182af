# A tenant's pipe blocks a thread

Date: 2027-01-09. Area: security. Status: fixed. Ids: suspects/26, K25.

Recorded in the known issues, and shown by a script.

**How it shows.** A tenant who can write in its own directory keeps swapping a row store's journal for a pipe. A thread of a confined process then waits on it for ever.

**Cause.** SQLite opens the path, read-only and without `O_NONBLOCK`, after fedcat has checked it. `Walk.open` has the same gap, since Java has no such flag.

**What we looked at.** SQLite lets a program replace its `open`, through `sqlite3_vfs_find`. The driver's library exports only its JNI functions, so nothing can call that.
Opening a pipe for writing too never blocks, but SQLite chooses its own flags. A watchdog cannot wake the thread by opening the pipe's other end, since the tenant can unlink it.
A signal to that one thread does wake it: in a trial with SQLite and an unlinked pipe, the call returned at once, since a restarted `open` looks the path up again.
But Java 17 cannot signal a thread without a native library, which every engine's plugin would then carry, and a pipe that stays in place must still be found and opened. That was not built.
The other fixes are a build of SQLite of our own, or a process for each tenant.

**What was built.** `PipeWatch` asks Linux whether a thread that is opening a tenant's file waits for a pipe, and then refuses that tenant's directory to all other threads.
So a tenant stops its own tables, and cannot take one thread after another. The first thread still waits, with any that entered beside it.

**The fix, on 2027-01-10.** A process with a list of locations refuses a directory below them that another user may change. `Keepers` has the rule.
Refusing every group-writable directory would have refused fedcat's own under the umask 002, so a group of the owner's name, or one that may change the listed directory, passes.
The plan was to delete `PipeWatch`. It stays for inboxes, to which tenants are meant to write. Taking a file into a private directory before opening it was rejected, since a corrector of 9929a886 would not look there, and the file could be applied twice.
So a tenant can still stop its own inbox, and nothing else.

**Test.** `KeepersTest`, `PipeWatchTest`.
