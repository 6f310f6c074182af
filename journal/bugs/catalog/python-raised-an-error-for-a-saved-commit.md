# The Python client raised an error for a saved commit

Date: 2027-01-09. Area: queries. Status: fixed. Ids: statements/50.

**Found** by an independent test of the clients. A gateway passed a commit on and answered 500, 408, or a page in Latin-1.

**Cause.** Any status up to 500 counted as a node's word, and a body that was no UTF-8 raised its own error.

**Fix.** Without the catalog's header, only the statuses that turn a request away are final. After any other, or an unreadable body, the request is sent again under its id.

**Test.** `python/tests/test_gateway.py`.
