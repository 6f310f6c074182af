# A new layout, applied by a program

Date: 2027-01-10. Area: testing. Status: decided.

## The problem

A review of 9929a886 found that the fault of the code was what depended on what. `stores/api` had 22,371 lines, of which the interfaces were
a third, and `FileStore`, `Stores` and the cache formed one cycle of 50 classes. `workers` had 31,371 lines, used `engines`, and was used by it.
`ArchitectureTest` forbade cycles only in the four modules that had none.

The review listed 523 moves. But eight branches were changing those classes at the time, and none could wait.

## The options

| Option | Cost |
|---|---|
| Move first, by hand or with an IDE | Every fix of lost data would have waited about an hour, by the review's estimate |
| Move last, by hand | About 600 files, with no time left to check them |
| Move on a branch, and rebase that | Git follows a renamed file, but gives no import, access or place to a class that is new |
| **A program that is run on whatever there is** | About 1,000 lines that are needed once |

[The program](../layout/apply) reads [the list of moves](../layout/moves.txt), and asks javac what each source uses. From that it derives the rest.

- A declaration becomes public only if a use of it ends up in another package. So do its overriders, and a record's constructor.
- A class that the list does not know follows its users. If a class then uses a higher module, it goes up or the other comes down,
  whichever drags fewer along. The program names each such class. It changes nothing if more than 12 would have to go.
- A test goes to the lowest module that is not below anything that it uses. A fixture goes to the lowest of its tests, and higher ones get a test jar.
- A module gets the libraries that its sources name.

For a branch that is still open, `journal/layout/apply --onto COMMIT` makes the same moves there, and leaves its work as one commit on top of the move.

## Where we left the list

The list gave each module its own packages. But the manual shows `io.fedcat.stores.Stores`, `StoreSettings`, `io.fedcat.engines.splits.CutSource` and
`fedcat-engines-splits`, and says that the workers' classes are under `io.fedcat.workers`. Programs that follow it must keep working.

- Subclasses or wrappers under the old names would be code only for old programs.
- Keeping only the classes that it names would have split `ingest` and `correct` over two packages each, and still broken their arguments' types.

So `writing` and `ingest` are new modules with their old packages, `scan` keeps its artifact and one package, and `Stores` keeps its name in `stores/core`.
`ArchitectureTest` therefore tells a class's module by where it was built. No class's name is stored in data.

## Cycles

Moving one class or constant each ended five pairs of packages that used each other. `ArchitectureTest` lists the uses that remain:

| Module | Use | Why it stays |
|---|---|---|
| `stores/core` | `Stores` with the cache, and with `DeadRows` and `Notices` | It both opens stores and hands out what is built on them. That takes a split |
| `writing` | `edit` and `bad` use `keyed`, and `turn` uses `edit` | An `Editor` checks a keyed table's keys itself, and a turn attaches a log that has come back. Each should be given that step |
| three modules of the harness | a command with its benchmarks, a run with its report, a workload with its rows | They are no part of the product |

## How we checked it

At 1d4280ea it moved 618 sources, tests included, and made 345 declarations public. The move took 100 s on eight cores of a crowded machine, and its check two minutes more.
These held after a run at f660cb5b:

- Everything built with the static checks, the plugins and the release. The 539 test classes were all still there.
- No module's class path had another version of any library.
- Three seeds of the simulation gave the same 2,275 lines of trace as before, but for names of classes, a temporary directory, and the sizes and checksums of files that hold its name.
- The 13 planted bugs of the stores and workers applied and compiled, and the demo passed.

## Wrong guesses

- The review counted four cycles. With the harness and the new borders there were fourteen uses that closed one.
- We expected a library to keep its version when it moved to a lower module. Maven takes the nearest, so Kafka's older `zstd-jni` and `lz4-java`
  won in the module for Spark. Comparing every module's class path before and after showed that. Both now also stay in `stores/iceberg`.
- The simulation finds its points of failure by packages. Renaming alone would have left recovery, verification and the cache without any,
  and every seed would still have passed.
