# The index builds and temporary tables of a lost node stayed behind for good

- **Kind:** promise
- **State:** mended
- **Test:** `TestBuildThatNobodyRunsIsRemoved` in `internal/sql/session`; `TestTemporaryTablesGoOnlyWithTheirNodesMembership` in `internal/sql/sqltest`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** The build slowed the table's writers, and the tables took disk, until an operator dropped them.

**Cause.** Only the node that had made them removed them.

**Fix.** A build names its process. Each node looks every 10 s, and after a minute removes a build whose node is away, has restarted or has given it
up. Temporary tables go when their node has restarted or is no member. They must outlast a mere absence: their session may come back, and its `DELETE`
would then empty a lasting table of the same name.

**Cost.** A build whose node is cut off for a minute starts again.
