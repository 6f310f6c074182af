# The front answered 500 for a store that was out of reach

Date: 2027-01-10. Area: queries. Status: fixed.

**How it showed.** While S3 was down, `loadTable` got 500. Iceberg's clients repeat a request only after 503.

**Cause.** `Reply` gave every store's failure that status, and a failed upload did not say why it had failed.

**Fix.** A failure that has an `OutOfReachException` behind it gets 503, unless a permission is lacking. Uploads are judged as reads are.

**Test.** `FrontRequestsIT.aStoreThatIsOutOfReachGives503AndOneThatRefusesDoesNot`.
