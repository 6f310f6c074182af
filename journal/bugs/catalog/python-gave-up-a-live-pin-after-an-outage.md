# The Python client gave up a live pin after an outage

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: N111.

Bug N111, which the fix of E22 caused. Found by an independent test of the fixes to the clients and the front.

**How it showed.** After an outage that was longer than a pin's lifetime, one passing error set `lost` and ended its renewals.

**Cause.** The outage counted as time in which renewals were turned away, although the catalog's clock had stood still.

**Fix.** Only the time since the errors began counts.

**Test.** A case in `python/tests/test_healthy_catalog.py`.

**Cost.** None.
