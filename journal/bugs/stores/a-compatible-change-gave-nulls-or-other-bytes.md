# A compatible change gave nulls or other bytes

Date: 2027-01-10. Area: stores. Status: fixed.

Found by a review against other projects' bug reports.

**How it showed.** A renamed Protobuf field was stored as null. A `bytes` that became a `string` was read as Base64. Other promotions made sound records bad.

**Cause.** Fields were found by name, and typed values were fitted by JSON's rules.

**Fix.** `Renames` goes by numbers and aliases, through the subject's oldest version that has the column's name. Remembering the schemas that a process had seen would have made an answer depend on which records it read first. `Promotions` fits by the writer's type, and what still does not fit waits instead of being set aside.

**Test.** `CompatibleChangesTest`.

**Cost.** A field that a writer lacks costs one request for each version of the subject, once in each process.
