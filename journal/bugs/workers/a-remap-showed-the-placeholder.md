# A remap showed the placeholder

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/52.

Found by an independent test of the clients and connectors.

**How it showed.** A column of a Debezium table is added late, and remapped to its field so that the log's records show their values. Updates that
left its long value out then read as the text __debezium_unavailable_value, and the hand-off stores that. That breaks P105.

**Cause.** Completions looks only at the columns that a record is published with, and KeyedRules.requireRemappable allows the remap while the log
shows rows.

**Fix.** Every reader empties them. Such a row stays null in that column, as it was before the remap.

**Test.** `DebeziumRecordsIT.aRemapShowsNoPlaceholder`.

**Cost.** None.
