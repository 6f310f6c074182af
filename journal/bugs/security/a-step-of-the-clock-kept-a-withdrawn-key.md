# A step of the clock kept a withdrawn key

Date: 2027-01-06. Area: security. Status: fixed. Ids: C16.

Bug C16. Found by an independent test of clocks.

**How it showed.** After its clock stepped back an hour, a node refused the OIDC provider's new key, and accepted the withdrawn one.

**Cause.** The library's cache and its limit on fetches go by the wall clock.

**Fix.** `ProviderKeys` takes their place, with the same periods, and goes by elapsed time.

**Test.** `ProviderKeysTest`.

**Cost.** Keys are no longer fetched ahead of time, so every five minutes one JWT waits for the provider. Not measured.
