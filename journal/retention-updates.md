# Retention updates

> **Question.** How does a collector learn what it must keep, without making a node read ten minutes of a table's commits at every visit?
> **Choice.** The collector remembers its answers, and asks only for what the versions since the last answer use.
> **Deciding number.** At about 42,000 commits/s, the threads that answered collectors used 0.5 to 0.7 of each voter's two cores.
> **Status.** In force. The code is `Catalog.retentionSince` and `IncrementalRetention`.

## The problem

A table's retention names every manifest that any version from the horizon on lists. A node found them by undoing the table's commits one by one, back to the horizon.
A collector that visits once a minute thus had each commit read ten times, and the shipped one, which visits every 30 s, twenty times. Since
[history moved to disk](history-on-disk.md), each step costs two reads of a file. The cost grew for ten minutes, and took the cores that the commits needed.

## The options

Only the chosen design was built. The first design was the full walk.

| Option | Verdict |
|---|---|
| Checkpoints of each table in its history | They shorten the way to one old version. But the answer lists a name for every retained hand-off, so its size alone would keep the cost. |
| Summaries of each minute, kept by the nodes | The same, and they would put ten minutes of names back into the heap. |
| Name no files, and spare every file whose token was live at the horizon | The answer would be small. But a crashed mover's orphans would stay for ten minutes, and promise 5.6 and its checks would have to change. |
| **Updates that the collector adds up** | Each commit is read once. Nodes keep nothing more, and the full query stays as it was. |

## How it works

`GET /v1/tables/{table}/retention-update?since=V` covers the versions from V to the newest. The collector keeps each update until the horizon has passed all of it, and acts on their union.
An update is a type of its own, so no store can be handed a part by mistake. If the table's sources changed since V, the node answers in full, because a relocation also changes where
the files of older versions must be kept. The catalog's simulation checks after each collection that the union names all that the full query does.

## The price

- Data is freed up to one visit later. After a collector starts, or the sources change, what the first full answer names is freed in one piece, up to ten minutes later.
- A collector holds the names of its table's retained manifests between visits, where it used to hold them only during a visit.
