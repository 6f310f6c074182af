# A schema registry's password reached readers

Date: 2027-01-06. Area: security. Status: fixed. Ids: C13.

Bug C13. Found by an independent test of suspected weaknesses.

**How it showed.** With `http://user:password@host` as `schema.registry.url`, and the registry down, any reader of the table saw the password in `/v1/health` and in the SQL server's error.

**Cause.** The error named the URL as it was given. The login in it was never sent.

**Fix.** `RegistryAddress` takes the login out of the URL before anything else sees it, and the login is used. A URL that could hide a secret elsewhere, as in a query, is refused without being quoted.

**Test.** `AvroRecordsTest.noErrorShowsAPasswordThatIsInTheRegistrysUrl` and `aLoginInTheRegistrysUrlIsUsed`.

**Cost.** None.
