# SQL from Python

Date: 2027-01-10. Area: queries. Status: in use.

**Problem.** Python could take cuts and not send SQL, so pandas, SQLAlchemy and Superset could not reach a table.

**Choice.** A DB-API driver on PyArrow's Flight client, a dialect and an engine spec, in `python/fedcat/sql`. No SQL is translated.
`harness/analyst-tools` installs the package and tests it with TLS and grants, under PyArrow 14 with SQLAlchemy 1.4, pandas 2.0 and Superset 4.1.2, and under PyArrow 23 with SQLAlchemy 2.1 and pandas 3.

| Question | Chosen | Not chosen |
|---|---|---|
| Protocol | Flight SQL, with 50 lines of Protobuf | PostgreSQL's protocol was estimated at five times the work, and in a trial 3 of 42 expressions differed silently |
| A query without parameters | One call, with a ticket that the driver makes | Flight's usual two calls plan it twice |
| Telling a statement from a query | The server does. A text with none of the three verbs skips that call | A parser in the driver would be a second one |
| Transactions | A statement is refused without `autocommit` | To accept it would let `rollback()` seem to undo it |
| TLS in a URL | On if there is a credential | Always on would make `fedcat://HOST:PORT` fail on a laptop, and always off would send keys in the clear |
| A URL without a password | The environment's credential, but never in Superset | There, whoever may add a database could have it sent to any host |
| Mixed types in one column of a batch | Refused, but for whole numbers beside decimals or floats | PyArrow would turn a time without a zone into UTC, or text into bytes |

**What the tests found.** A generator that has raised is exhausted, so the first trial's cursor would have ended quietly on a second fetch after a late error. The cursor now keeps its failure.
conda-forge's Superset 4.1.2 does not start with the newest Flask-Limiter, and its login form fails with the newest WTForms. The test pins the first and sets the session itself, so Superset's login and its pages in a browser are untried.

**Not measured:** the driver's own time for a row or a query.

**What a tester found.** SQLAlchemy wrote `//` as `FLOOR(a / b)`, which rounded 2^53 + 1 through a double. And `to_sql` failed under a URL's namespace, since statements need full names. Both are mended and tested.
