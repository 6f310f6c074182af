# An earlier attachment lets a misfit field be added

Date: 2027-01-09. Area: stores. Status: open. Ids: leads/55.

Left over when the catalog began to refuse a new inner field that an attached table has in another type.

**How it shows.** A release below format level 15 has attached the table. Through the API, a struct gains such a field. Queries of the struct then fail with an error.

**Cause.** The catalog goes by the snapshot's notes of the owner's inner types, which that release did not write. It reads no file. `fedcat schema add-field` tries the newest files first, and so is not misled.

**Why it stays open.** Without notes the catalog could only refuse every new field of such a table. The next attachment, or a follower's next snapshot, writes them.

**Test.** The script `leads/55`.
