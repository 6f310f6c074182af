#!/usr/bin/env python3
"""No collector runs for eight days after a table is dropped. The catalog has then forgotten its stores, so none ever frees them.
Cause: Departures expires an entry by its age. The control waits for six days."""

from common import CONTROL, Program, bug, fine

said = Program("StateMachine", "drop", 6 if CONTROL else 8).line()
fine("the retention names the store") if "/warehouse" in said else bug("the retention does not name the store: " + said)
