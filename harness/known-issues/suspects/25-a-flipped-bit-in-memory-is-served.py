#!/usr/bin/env python3
"""A bit flips in a table that the catalog holds in memory. Its next cut has another location, with no error.
Cause: a packed table has no checksum. The control flips none."""

from common import CONTROL, Program, bug, fine

said = Program("StateMachine", "flip", 0 if CONTROL else 1).line()
bug("the cut has the location /varehouse") if "/varehouse" in said else fine("the cut has no wrong location: " + said)
