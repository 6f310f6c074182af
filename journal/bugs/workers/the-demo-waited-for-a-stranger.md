# The demo passed and never exited

Date: 2027-01-06. Area: workers. Status: fixed. Ids: E1.

Bug E1. Found by an independent test of the demo on a busy machine.

**How it showed.** `bin/fedcat demo` printed `PASSED` and then hung, in 3 of 21 runs. One of those was part of `./mvnw verify`.

**Cause.** The demo closes each worker again at its end. `Process.onExit()` goes by the process id, and the JDK forgets a child once it
has ended. So the second call waited for whichever process had been given that id since. About 30 other calls had the same form.

**Fix.** All of them now use `Exits`, which calls `Process.waitFor()`. That remembers the child's exit. `Reaper` also forgets a process that
had ended before it was watched, so that it cannot kill a stranger.

**Test.** `ArchitectureTest.nobodyWaitsForAChildProcessByItsId` forbids the call. To force the reuse of an id takes root and a process
namespace, so only the reviewer's script does that.

**Cost.** None.
