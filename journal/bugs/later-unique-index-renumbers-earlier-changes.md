# A table's first unique index changed the order and the LSNs of earlier changes

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestLaterUniqueIndexLeavesTheOrderOfEarlierChanges` in `internal/sql/sqltest`
- **Found by:** tests of clients and connectors, on real processes

**How it showed.** A reader stopped within a commit, and went on after the LSN of its last change. With a `CREATE UNIQUE INDEX` in between, it missed a deletion and got an insertion twice.

**Cause.** A table with a unique index is sent with its deletions first. A published table kept its former definition [when it lost an index](later-index-changes-an-earlier-commit.md), but not when it gained one.

**Fix.** It keeps that too when it gets its first unique index: `PublishedLike` in `catalog/publication.go`.

**Cost.** One more row of the catalog for each such change.
