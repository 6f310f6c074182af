#!/usr/bin/env python3
"""A bit flips in the catalog's version, in memory. A cut then names a version that does not exist yet.
Cause: the catalog's own counters have no checksum. The control flips none."""

from common import CONTROL, Program, bug, cannot_tell, fine

said = Program("StateMachine", 0 if CONTROL else 64).line()
(fine if said == "version 1" or "checksum" in said else bug if said.startswith("version") else cannot_tell)(said)
