# A large statement got 54000 for memory that others had taken

- **Kind:** promise
- **State:** mended
- **Test:** `TestStatementDoesNotAnswerForTheHeapOfOthers` and `TestStatementAnswersForWhatItKeepsAlive` in `internal/sql/exec`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** A statement that handles over a gigabyte of values was refused if the node's heap grew by a gigabyte meanwhile, and no
other statement accounted for that.

**Cause.** The operands of unfinished expressions are on no account, so the statement was judged by the heap's growth alone. [The
design](../statement-memory.md) says why.

**Fix.** Once it has handled 128 MiB, a statement keeps weak pointers to about one random byte in each MiB that it makes or decodes. It gets
54000 only if those show, after a collection, that it keeps 768 MiB alive. A sample can miss a way of making values, so growth of 2 GiB that
nobody accounts for still stops it, with 53000, which says that it is the node's state.

**Cost.** Memory that the sample misses is bounded at 2 GiB for a statement, and not at 1.
