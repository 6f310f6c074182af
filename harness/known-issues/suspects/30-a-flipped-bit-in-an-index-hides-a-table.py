#!/usr/bin/env python3
"""A bit flips in a table's name in the catalog's memory. A cut then says that there is no such table.
Cause: the indexes have no checksum, nor have grants or row counts. The control flips none."""

from common import CONTROL, Program, bug, cannot_tell, fine

said = Program("StateMachine", 0 if CONTROL else 1).line()
(bug if "unknown_table" in said else fine if "/warehouse" in said or "checksum" in said else cannot_tell)(said)
