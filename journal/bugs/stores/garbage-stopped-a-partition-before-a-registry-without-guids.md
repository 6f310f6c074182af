# Garbage stopped a partition before a registry without GUIDs

Date: 2027-01-09. Area: stores. Status: fixed. Ids: outside/63.

Found by an independent test of other people's formats.

**How it showed.** A garbled record that began with the byte 1 was never set aside.

**Cause.** Such a registry answers with the plain code 404, which was taken for a proxy's.

**Fix.** That answer counts once the same server has answered for an id as a registry does, and then gives it again.

**Test.** `RecordDecoderTest.garbageThatSeemsToNameAGuidIsBadOnlyIfTheRegistryIsUpAndHasNoRouteForThem`.

**Cost.** Two more requests for such a record.
