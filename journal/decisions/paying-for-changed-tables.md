# Paying for changed tables

Date: 2027-01-10. Area: catalog. Status: decided.

**Problem.** Each snapshot, each look of the monitor and each page of `changed_after` walked all tables, and pools ask for such a page twice a second. A snapshot also checked every claim. The monitor kept 19 objects for each table with rows, over half of a large heap's.

**Choice.** Each branch of the tables' trie notes when it last changed. A snapshot writes its claims' expiries without reading the claims. The monitor keeps bytes.

## Figures

`SnapshotCost 1000000 25000`: processor time on a crowded Xeon, in seven rounds of one process each, after one to warm up. Files are written to memory.

| | Before | After |
|---|--:|--:|
| A snapshot, with 25,000 tables changed | 660 to 830 ms | 270 to 420 |
| A page, with 100 changed | 150 to 200 ms | 1 to 2 |
| A first page, with 25,000 changed | 160 to 210 ms | 165 to 195 |
| A first page, with all changed | 530 to 630 ms | 19 to 22 |

That version of a page began by finding all changes, and went by the names in order if they were too many. The third line paid for both ways.
Now a page begins with the names, and turns to the marks once too few have changed. With 10,000 of 110,000 changed, that took it from 57 to 78 ms to 35 to 48. The million was not run again.

The monitor has at most 16,384 arrays in place of 19 million objects. That is counted from the code. In [the Estate on ZGC](g1-on-jdk-25.md), a major cycle left 3.7 to 7.2 GiB in use, where it had left 5.3 to 7.5.
A node's snapshots there took 0.24 core in place of 0.27, so most of their cost is not the walk. We did not measure the trie and the claims apart.

## Options

| | Verdict |
|---|---|
| Compare the trie with that of the last snapshot, by identity | It keeps dropped tables in the heap until the next snapshot, outside every budget |
| A second trie of the tables that changed lately | Each look-up of an idle table pays for two |
| **A mark in each branch** | The slot was there for editors. It costs one small object a commit. A flipped bit in it could hide a change, so it is checked |
| The monitor forgets an idle table, and takes its lag from its last change | A table that gets a publish now and then would never show a stuck mover |
| **The monitor keeps bytes, in buckets by id** | The same answers as before |

The monitor still judges every table's health in each look, paced to a twentieth of a core.
The main file of a snapshot has its tables in the same order as before, so its bytes are the same.

A listing for a principal with up to 1,000 grants goes by those scopes, where it passed over every other name.
