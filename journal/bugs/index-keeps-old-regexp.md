# After an upgrade, an index on a regular expression missed rows and let duplicates in

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestIndexesOfEarlierRegexpsAreNotTrusted` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** Its entries were those of the earlier release, to which `\w` did not match `é`.

**Cause.** Only the runbook said that such an index must be created again.

**Fix.** When the catalog of an earlier release is read, an index is marked stale unless its texts [are known to mean what they
did](upgrade-trusts-a-changed-expression.md): `migrate/distrust.go`. No query reads it, and `pg_index.indcheckxmin` is true. So is
one whose pattern is made of a column (`TestPatternThatComesFromAColumnIsNotTrusted`), or is
[computed in a function](pattern-through-a-function.md).

**Cost.** One more field in the catalog. Until it is replaced, queries do without the index, and if it is unique, the writes that
need it get 55000. The search goes by text, so it may mark an index that is sound.

**Repair.** For each index of `SELECT indexrelid::regclass FROM pg_index WHERE indcheckxmin`, create it again under another
name, and drop the old one.
