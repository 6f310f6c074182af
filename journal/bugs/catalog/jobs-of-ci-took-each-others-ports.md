# Jobs of CI took each other's ports

Date: 2027-01-09. Area: catalog. Status: fixed. Ids: K51.

Found by an independent reading of the project's records, after a run of CI had failed in the set-up of the Python readers.

**How it showed.** A server could not bind a port that it had just been given, about once in several runs.

**Cause.** There were three races. Nothing holds a stopped cluster's ports, and [going round them by the clock](a-stopped-cluster-lost-its-ports.md) only made
a clash rarer. The Python readers' rig bound port 0, closed it, and gave the number to a front that started seconds later. The scripts of known issues looked first, and bound later.

**Fix.** This was the second attempt, so the mechanism is replaced. Every test class, every known issue and five other scripts run in a network namespace of their own.
That was rejected before because those jobs download. They download only the jars of a few Maven files, which `.ci/fetch` gets first. The rig's front binds port 0 and prints it.

The jobs that build, which are the README's command and those on earlier releases, still share the machine's ports. They reserve them and go by the clock as before.

**Test.** `Containing.test_two_jobs_that_run_alone_can_use_one_port` of the runner.

**Cost.** A few seconds of CI.
