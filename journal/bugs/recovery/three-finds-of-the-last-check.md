# Three finds of the last check

Date: 2027-01-07. Area: recovery. Status: fixed. Ids: N251, N252, N253.

Bugs N251, N252 and N253, each since fixed. Found by an independent check of the promises. None loses data or gives a wrong answer.

- **N251,** [since fixed](../catalog/calls-did-not-outlast-a-fault.md). The Java client's `changesAfter`, with a wait of 1.5 s, failed after 6.5 s while two of seven nodes served and four refused slowly. That breaks promise 31.
  The likely cause is that `HedgeDelay.forCall` adds the whole wait for each node that it tries.
- **N252.** A damaged file from after the backup, which the restored table does not use, stops its writers and its salvage. Removing the file ends that, and so does a discard and a collection.
  [The fix of N244](writers-did-not-wait-for-a-salvage.md) brought it in, by having writers read those files. It stays, since without it rows were lost.
- **N253.** `SELECT {INVARIANT_ID: 1}` is refused unless it is cast, because `DriverDamage` finds `VARIANT` in the type's name. [The fix of N202](../catalog/an-emoji-in-a-name-was-garbled.md) brought it in.

**Since then** all three are fixed. Writers no longer read what a restore keeps (b0b4d68a), and `ForeignDefaultsIT` has the query of N253.
