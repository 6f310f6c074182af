# Schema changes while work is in flight

Date: 2027-01-04. Area: stores. Status: decided.

## The problem

A column is added while 64 hand-offs are in flight. Each copied its rows under the old schema. If a row had a value in the
new column, the hand-off turns it into a null, and a query gives different answers before and after a move.

## Options

| Option | Verdict |
|---|---|
| Accept any schema | Loses values. The row-by-row model fails within a few sequences without the check |
| Refuse all work under an older schema | Safe, but each alter throws away every copy in flight, and frequent alters starve movers |
| Make an alter wait for the movers | By reasoning: one paused mover blocks it, and it is no longer one commit |
| Accept work that reads the same under the new schema | Chosen |

## How it works

Each field of a mapping records the schema that last set it. For work under an older schema, only fields set since matter.

- An **added** column is null in the rows that existed. Its **mark** notes each lane's `end` in a log, and its revision in a
  row store. Work that read no further than that is right to have left the column null.
- A **remap** exposes values that no earlier copy has, so work on that source is refused. So is work from before the source
  was attached.
- Renames, drops and most widenings set no field, and refuse nothing.

Bounds only rise, so the earliest column added since is the only one to check. A hand-off then costs its columns plus its
lanes, not their product.

## What we guessed wrong

- **That widening never changes a value.** A log record can hold more digits than a float. Widening to double shows them, and
  a copy made as floats has rounded them away. We first exposed the column only in logs. Row stores followed, because a
  writer that keeps an old schema can read doubles published since. We were sure of files, until the row-by-row model remapped
  a float column onto a field that had held doubles, and widened it. It had passed over 40,000 sequences before that one.
  Now this widening exposes the column in every source, which is also the simpler rule. It still let the widening itself change
  the log's values; see [widened-floats.md](widened-floats.md).
- **That a fold need only mind added columns.** Under an old schema it could also narrow a file written after a widening.
  A fold is now refused if any input is newer than its schema. One that works from a single cut never meets that.
- **That an exposed field always shows that a source was replaced.** In a table without a key, every such field can be dropped.
  Work is now also refused if no field of its schema is left.

## The price

A mark is a number for each lane. In a log it is pruned by a later alter, once those rows have left. In a row store it stays
until its column is dropped. At first marks were part of every cut; see [added-columns.md](added-columns.md).
