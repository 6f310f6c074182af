# Whose is a request id?

Date: 2027-01-09. Area: security. Status: decided.

> **Question.** How do we keep one principal from using up another's id, and still apply a request at most once?
> **Choice.** Another principal's use counts only against the same request, and only if it had the right to it.

| Option | Verdict, by reasoning |
|---|---|
| All principals share the ids | [Anybody can use up an id that it can guess](../bugs/security/a-principal-used-up-anothers-request-id.md) |
| Each principal has its own | A job that retries under another principal applies twice, which breaks promise 6.1 |
| Only an equal fingerprint counts | That is a CRC, so whoever can guess the request can make one of their own with the same. They can also send the request itself, and have it forbidden |
| Only an equal SHA-256 counts, unless its sender lacked a right | Built |

Our first version called every renewal of claims private, since anybody may send one. `BudgetTest` showed that this gave up too much, so only one that names another's live claim is.
