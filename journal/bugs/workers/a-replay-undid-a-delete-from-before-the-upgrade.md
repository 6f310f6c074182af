# A replay undid a delete from before the upgrade

Date: 2027-01-09. Area: workers. Status: fixed. Ids: keyed/38.

Found by an independent test of the core.

**How it showed.** Under 30b91500 a `DELETE` took a row whose transaction had overlapped another. After the upgrade, a replay of Debezium's records brought it back.

**Cause.** An insert passes a grave if it committed after the grave's order, unless that is a statement's. One from below level 14 has no kind.

**Fix.** Against such a grave the insert is in doubt, and is set aside.

**Test.** `UpgradedKeyedTableIT.aReplayedInsertDoesNotPassForOneThatWaited`.

**Cost.** Below level 14, an insert that did wait is set aside too, if its delete was published in an earlier round.
