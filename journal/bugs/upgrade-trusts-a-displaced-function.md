# An upgrade trusted an index whose function now called a built-in one

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestWhatADisplacedFunctionComputedIsSetAside` in `internal/sql/sqltest`
- **Found by:** tests of dumps, restores and upgrades on real processes, after 8a43593f

**How it showed.** An application of format 8 had its own `hashtext`, and called it from a function under a unique index. After the upgrade the index missed rows, and took a duplicate.

**Cause.** A body looks its calls up by name, and a built-in function comes first. The upgrade set aside only what a `COLLATE` had changed.

**Fix.** It also sets aside the indexes, checks and generated columns that lead to a bare name which both a user's function and a built-in one have.
There is no list of the new functions, which could miss one. A review showed that `EXECUTE` can hide the name, so no body that has that word, or a name with escapes, is trusted.

**Cost.** A harmless namesake or `EXECUTE` cost a `REINDEX`, and a cluster that 0.1.0 had already upgraded was not judged again. [An audit of the rows](../audits.md) has since ended both.
