# A large statement got 54000 for memory that others had taken

- **Kind:** promise
- **State:** open
- **Test:** `TestStatementDoesNotAnswerForTheHeapOfOthers` in `internal/sql/exec`

**How it showed.** A statement that handles over a gigabyte of values is refused if the node's heap grows by a gigabyte meanwhile, and no
other statement accounts for that. It has no effect, and may be tried again.

**Cause.** The operands of unfinished expressions are on no account, so the statement is judged by the heap's growth. [The
design](../statement-memory.md) says why.

**Fix.** None was tried. Without that rule one statement could take any amount. What is left to try is to count operands where they are
made. To spare a statement whose largest value times its height is small would not do, since a short value can keep a large parent alive.
Weak pointers to a sample of the values that it makes and decodes could confirm the suspicion instead.

**Cost.** None.
