#!/usr/bin/env python3
"""A principal knows another's request and id in advance. It sends a request whose hash has the same 32 bits, and floods the outcomes. The
other's new request is then answered `forgotten`. Cause: an outcome that is pushed out keeps only those bits. The control only floods."""

from common import CONTROL, Program, bug, cannot_tell, fine

said = Program("StateMachine", "collide", 0 if CONTROL else 1).line()
(bug if "Unknown" in said else fine if "Saved" in said else cannot_tell)(said)
