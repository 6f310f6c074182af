#!/usr/bin/env python3
"""A bit flips in a busy table that the catalog holds in memory. Its next cut has another column, with no error.
Cause: only a packed table has a checksum. The control flips none."""

from common import CONTROL, Program, bug, fine

said = Program("StateMachine", "flip", 0 if CONTROL else 1).line()
bug("the cut has the column _varehouse") if "_varehouse" in said else fine("the cut has no wrong column: " + said)
