# `fedcat sql` answered from another catalog

Date: 2027-01-06. Area: queries. Status: fixed. Ids: N95.

Bug N95. Found by an independent test of the clients and stores.

**How it showed.** With `FEDCAT_SQL_URL` left over from `fedcat up`, `fedcat sql --catalog OTHER` showed the first catalog's table of that name, and exited with 0. So it did after `FEDCAT_URL` was changed.

**Cause.** The command sent its query to the server, and never looked at the catalog that was named.

**Fix.** It sends that catalog's tag with each query, and a server of another refuses it. Only `--server` overrides `FEDCAT_URL`.

**Test.** `UpIT.upStartsWhatIsDownAndDownStopsAll`.

**Cost.** The command first connects to the catalog, which it must be able to reach. The time was not measured.
