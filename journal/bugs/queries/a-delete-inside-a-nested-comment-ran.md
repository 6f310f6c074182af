# A DELETE inside a nested comment ran

Date: 2027-01-09. Area: queries. Status: fixed. Ids: statements/01.

Found by an independent test of statements.

**How it showed.** A script had a block commented out, and the block had a comment of its own. Its `DELETE` emptied the table.

**Cause.** `Script` had a lexer of its own, which ended a comment at the first `*/`. It also let `--` run past a carriage return, and took the end of the name `a$b$` to begin a string.

**Fix.** `SqlToken` is the one lexer of `Script` and `Words`. `ParsedQuery` keeps a pattern that imitates DuckDB's faulty pass over Unicode spaces on purpose.

**Test.** `ScriptTest.onlyABareSemicolonEndsAQuery`.

**Cost.** None.
