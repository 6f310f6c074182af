# An export gave a value under another backup's column

Date: 2027-01-08. Area: recovery. Status: fixed.

Seed 1057 of the simulation restored one backup, added a column, wrote to a lane of the row store that had been empty, and restored another backup. That one had given the column's id to another column, and the export showed the value there.

An export trusts a field only if the row's writer was of the table's own past, which a lane tells from its record of rewinds. A restored catalog that finds a lane empty rewinds nothing, so its rows passed for the first catalog's.
The next takeover now records it. A lane that two restores had already taken over before this fix stays as it was.
