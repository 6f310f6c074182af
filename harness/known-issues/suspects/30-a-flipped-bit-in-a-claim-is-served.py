#!/usr/bin/env python3
"""A bit flips in a claim that the catalog holds in memory. The list of claims then has another expiry, with no error.
Cause: claims have no checksum, nor have grants, outcomes or row counts. The control flips none."""

from common import CONTROL, Program, bug, fine

said = Program("StateMachine", 0 if CONTROL else 1).line()
bug("the claim expires at 77776") if "77776" in said else fine("the list has no wrong expiry: " + said)
