# `lastval()` gave the value of a `setval` on another sequence

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestOnlyNextvalChoosesTheSequenceOfLastval` in `internal/sql/session`
- **Found by:** a tester of a fix

**How it showed.** After an `INSERT` that drew 1, and `setval('other', 500)`, it gave 500. PostgreSQL gives 1.

**Cause.** It went by the sequence whose `currval` had changed last, and `setval` changes that too.

**Fix.** Only `nextval` chooses the sequence.

**Cost.** None.
