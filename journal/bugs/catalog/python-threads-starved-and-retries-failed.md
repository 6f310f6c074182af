# In the Python client, threads starved and a retry after a crash failed

Date: 2027-01-06. Area: catalog. Status: fixed. Ids: E22.

Bug E22. Found by independent reviews of the catalog and of its suspects.

**How it showed.** Of 150 threads that shared a client, some got no cut in 10 s. A job that was restarted got `id_reused` for the commit that it had saved. `lost` was never set once renewals were forbidden. The README's retry loop spun under a revoked key.

**Cause.** Cuts took turns by a lock that is not fair. The default author had the process id in it, and is a part of the commit. The renewing thread ignored every error.

**Fix.** Threads take turns in order, and a request that was sent while a thread waited answers that thread too. The default author is `python`. A claim or pin is lost once its renewals have failed with errors for its lifetime. The README's loop pauses, and ends.

**Test.** `python/tests/test_healthy_catalog.py`.

**Cost.** History no longer names the host and process of a Python job that gives no `name`.
