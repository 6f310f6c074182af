# A default must be proved

Date: 2027-01-10. Area: changing rows. Status: in use.

By default Kafka Connect's converter writes a column's default for a null. A streamed change shows that, since its `source.snapshot` gets a default too. A snapshot's row does not, so its nulls read as defaults.

A snapshot's row that holds a default is now [in doubt](a-doubt-stops-its-lane.md) until something proves that nulls are kept.

| Proof | Verdict |
|---|---|
| A later change with a null `source.snapshot` | Our first plan, and wrong. A user who reads the stop mends the converter, and the next change would release the old snapshot's defaults |
| An earlier such change | Wrong too. A second snapshot often comes from a new connector, which may lack the setting |
| A null in a column with a default, in the same snapshot | Sound, since a connector that restarts begins a new snapshot. `source.ts_ms` tells them apart. If that differs within one, rows only wait |
| `nulls: kept` in the definition | The user's word. It also spares the second decoding of each snapshot's row |

A record without a schema names no defaults, so its snapshot is published. The first change that shows the wrong setting stops the lane, whatever `kept` says.
A source without any defaults is right under that setting too, and says so with `nulls: no_defaults`.
