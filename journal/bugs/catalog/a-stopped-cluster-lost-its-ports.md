# A stopped cluster lost its ports

Date: 2027-01-08. Area: catalog. Status: fixed.

## The problem

Two whole runs of CI in a row failed on a port, in different jobs. A port is reserved by holding its UDP twin, but nothing holds the ports of a detached
cluster while it is down. One job founded a cluster on 7400 just as another started its own there again. Random ports have the same race: with about 250 held
at a time among 25,000, we estimate one or two percent for each restart of three nodes.

## Options

| Option | Verdict |
|---|---|
| Retry with other ports | The first fix, in the benchmark alone. It cannot help a cluster that exists. Removed. |
| A network namespace for each job | Exact, but the jobs with detached clusters are those that download. |
| A range of ports for each job | Makes a collision inside a job fifty times as likely. |
| A file for each port | Litter, and a stopped cluster would keep 7400 from the next one for ever. |
| Go round the ports by the clock, one every 20 ms | Chosen. It needs no state, and a port is left alone for eight minutes. |

CI's runner also reserves 7400 for the whole run.

## A second failure of that run

`DemoIT` found a directory left after Ctrl-C. With ten demos at once, 5 of 30 left `fedcat-sql-*`: a query began after the shutdown hook had deleted the
directory for spills, and made it again. It is now also deleted after all hooks. `SpillDirectoryTest` fails without that.
