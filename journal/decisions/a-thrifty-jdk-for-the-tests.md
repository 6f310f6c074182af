# A thrifty JDK for the tests

Date: 2027-01-10. Area: testing. Status: in use.

**Problem.** The whole of CI took 48 minutes and 69,000 processor seconds on 32 cores, against a goal of 30 minutes. It starts thousands of JVMs that live for seconds.

These are processor seconds, of one run each on a crowded machine.

| Job | Stock | Test's JVM only: C1 and the serial collector | Test's JVM only: later C2, two collector threads | Every JVM: later C2 |
|---|--:|--:|--:|--:|
| `ApplyTest` | 32 | 14 | 17 | |
| `ArchitectureTest` | 83 | 23 | 36 | |
| `OmissionsIT` | 55, 60 | 37 | 43 | 38 |
| `MoverIT` | 64, 66 | 44 | 47 | 41 |
| `DoubtsIT` | 124 | | | 90 |
| `SqlServerIT` | 162 | | | 144 |

**Choice.** Every JVM of a job that is not timed gets thresholds for C2 that are 20 times the usual ones. Hot loops are still compiled, which the long tests need, and the collector is the usual one.
`.ci/thrifty-jdk` builds the options into a copy of the JDK with `jlink --add-options`.

**Not chosen.** `JAVA_TOOL_OPTIONS` makes each JVM print a line, and many tests read standard error. Timed jobs and the README's command keep the stock JDK, so no limit is met more easily.

**Result.** The whole then took 43.3 minutes and 41722 processor seconds, with 14 more jobs. Its host was less busy too, so the JDK's own share of that gain is unknown.
All but 14 timed jobs had ended after 29 minutes. Those then ran one at a time on their reserve of four cores, so timed jobs now get all the cores once the others have ended.
