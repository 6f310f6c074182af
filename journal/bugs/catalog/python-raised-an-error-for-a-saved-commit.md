# Python raised an error for a saved commit

Date: 2027-01-09. Area: catalog. Status: open. Ids: statements/50.

Found by an independent test of the clients and connectors.

**How it showed.** A gateway passes a commit on, and then answers 500 or 408 in JSON, or 502 with a page in Latin-1. The commit is saved, but the
Python client raises CatalogError or UnicodeDecodeError. The caller gets no request id with which to learn the outcome. That breaks P153 and
python/README.md ("A commit ends as Saved, Refused or Unknown").

**Cause.** Nodes.call returns any status up to 500 although it lacks the catalog's header, and Client._submit takes it for a node's word that nothing
applied. BROKEN_EXCHANGE lacks UnicodeDecodeError.

**Fix.** None yet.

**Test.** `harness/known-issues/statements/50-python-raises-for-a-saved-commit.py`. In the control, the gateway answers 502 in JSON.
