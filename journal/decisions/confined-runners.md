# Confined runners

Date: 2027-01-10. Area: security. Status: in use. Ids: suspects/20.

**The problem.** Code that broke out of DuckDB had the server's user, and so its stores file, its private key and, through `/proc`, its environment.

| Option | Outcome |
|---|---|
| Another user | It takes privileges that the server lacks |
| Landlock | [Built earlier](../bugs/security/a-runner-had-all-the-servers-secrets.md). It closed whatever appeared later beside a secret |
| A new root with only what is needed | Rejected by reading. Store settings name key stores and keytabs anywhere, and change while a runner lives |
| User, mount and pid namespaces, as first planned | The pid namespace needs a fork, so the server would measure and kill the wrong process. It is not needed: the kernel refuses `/proc/PID/environ`, `root` and `mem` to a process of a lower user namespace. `WallsTest` shows that |
| A mount over each secret file | Linux drops it when the file is replaced, which editors and renewals do |
| Cover the secret's directory, and put its other entries back | Chosen. A runner whose directory has changed takes no more calls, so the next sees the new entries |

All else is mounted read-only, but for the listed locations and the temporary directory. Otherwise a runner could change the jars, or the user's profile.
Nothing can be created in a covered directory. So where runners must create entries, which is a listed location itself, the temporary directory, or anywhere under `*`, only the file is covered.

**A trap.** The first plan assembled the cover in the runner's own directory. A runner deletes that directory when its server dies, and would have deleted the stores through the mounts.
The script instead keeps the covered directory as its working directory, and mounts from there.

**What it does not do.** A runner can still read the user's other files, and signal the user's processes. Kubernetes' default seccomp profile forbids namespaces, so the chart runs unconfined unless told otherwise. No real cluster was tried.
