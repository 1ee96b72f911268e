# The columns that FOR KEY SHARE returned were not checked

- **Kind:** lost data
- **State:** mended
- **Test:** `TestColumnsReadForKeyShareAreChecked` and `TestReadForKeyShareIsFresh` in `internal/harness/sim`
- **Found by:** a test of real processes through their clients

**How it showed.** A transaction read a balance `FOR KEY SHARE`, a deposit committed, and the first then locked the row `FOR UPDATE` and wrote back what it had read.
Both committed, with no fault. A lone such read could miss an acknowledged commit, and two of them allowed write skew.

**Cause.** `noteRead` replaced the columns that the read had used by those that the lock protects, which for this lock are none.

**Fix.** A lock only adds to what a plain read records. `FOR KEY SHARE` is a plain read of its columns, and a guard of the row's existence.
A row that `SKIP LOCKED` takes counts as read whole, since the scan that found it leaves it to the check by key.

**Cost.** A serializable transaction that reads a column `FOR KEY SHARE` gets 40001 if another changes that column. With `SKIP LOCKED` that holds for any column.
