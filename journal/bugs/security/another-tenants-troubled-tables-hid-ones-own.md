# Another tenant's troubled tables hid one's own

Date: 2027-01-06. Area: security. Status: fixed. Ids: B24.

Bug B24. Found by an independent test of security.

**How it showed.** With 1,000 unattended tables in an earlier namespace, `/v1/health/troubled` told a tenant that it had none.

**Cause.** A node kept the first 1,000 names of each status, and applied the asker's grants afterwards.

**Fix.** It keeps all the names.

**Test.** `TenantsIT.anotherTenantsTroubledTablesDoNotHideOnesOwn`.

**Cost.** A reference for each troubled table, and a request may pass over them all. Not measured.
