# Founding and the witness on Kubernetes

Date: 2027-01-05. Area: catalog. Status: decided.

> **Question.** How does a Helm chart found a cluster exactly once, and where does a pod keep its witness?
> **Choice.** Founding is a first install whose pods never serve. The witness is in a memory-backed `emptyDir`, or on request in the host's `/dev/shm`.
> **Deciding fact.** In the drill, a replaced pod stayed closed while another voter was down, two restarted containers served without the third, and a voter on a new disk caught up.
> **Status.** Built, and run from the real image in Linux namespaces. It has never run on Kubernetes.

## Founding

A node that founds whenever its disk is empty comes back as a founder after losing it, and [may then lose saved commits](old-disks.md). Kubernetes has no step that
runs exactly once. Only the last option was built, and the verdicts on the others come from reasoning.

| Option | Verdict |
|---|---|
| An init container that founds an empty disk | It is the mistake described above. |
| The same, behind a value that the operator turns off later | It serves while the value is on, so nobody notices that it was forgotten. |
| A hook that runs before the install | Tools that render charts themselves may run it at every sync. |
| The voters' StatefulSet founds, and an upgrade makes it serve | The rolling update would wait for one pod's readiness, which needs all the founders. |
| Jobs that found, in a first install | A finished pod no longer repels others, so two local disks could land on one host. |
| Pods that found and then wait, in a first install | Chosen. If the value is forgotten, nothing serves, and an upgrade that still has it is refused. |

## The witness

| Place | Verdict |
|---|---|
| The data volume | It would go back in time with the disk. |
| The container's own `/dev/shm` | How long it lives is up to the container runtime. |
| A memory-backed `emptyDir` | The default. It is never stale, and needs no privilege. A replaced pod waits for all other voters. |
| The host's `/dev/shm` | An option. It outlives the pod, and [generations](former-hosts.md) detect a stale one. The restricted Pod Security Standard forbids it. |

## The image

Jib builds it without a daemon. An earlier trial built on an empty base, with a linked runtime and the build machine's own libraries. We chose a kept base image, so
that somebody else patches it, and so that the entry point is `bin/fedcat` and the JVMs' options are written in one place.

We first copied the jars to the launcher's directory ourselves, and hid them from Jib with the scope `provided`. The image built and the chart's tests passed, but the drill's
voters died at once: Vert.x's list of versions also sets the scope of some Netty jars, which were left out. Jib now lays out the jars, and the launcher looks there.

## Probes and tests

| Pod | Ready | Restarted |
|---|---|---|
| voter, read replica | while `/readyz` says that it can serve a cut | if `/healthz` fails for two minutes. One that only waits for other voters is left alone. |
| SQL server, Iceberg front | once its port is open | if the port is closed for a minute |
| workers | no probe | if the process ends. The others take over from one that hangs. |

| Test | Shows |
|---|---|
| `ChartLongIT`, under `-Plong` | Helm 3.21 renders the chart with seven sets of values. Every field is one that Kubernetes's types have, and the node reads its generated configuration. |
| `release/kubernetes/drill`, by hand | The rendered pods run from the image, secured, as their user and on a read-only root, each in a network namespace of its own. It founds the cluster, checks the probes, queries through the SQL server, restarts containers, replaces a pod while another voter is down, and replaces a disk. |

The drill's image was built on Debian 12 with its OpenJDK 17, because no image registry was within reach. A script of ours stood in for the kubelet.

```sh
./mvnw verify -Dquick -Plong,image -pl release/kubernetes -am -Dit.test=ChartLongIT -Dfailsafe.failIfNoSpecifiedTests=false
sudo release/kubernetes/drill release/kubernetes/target/{fedcat-image.tar,founding.yaml,serving.yaml}
```

Not tested: any Kubernetes API server, scheduler or container runtime; `helm install` and `helm upgrade`; the `kubectl` and `crane` commands above;
the default base image; real volumes, and `witnessHostPath`; the cluster's DNS, and pods that change their addresses; rolling updates and evictions; changing the
number of voters; the limits on memory; and processors other than x86-64.
