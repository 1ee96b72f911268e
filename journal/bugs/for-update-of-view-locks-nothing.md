# `FOR UPDATE OF` a view locked nothing

- **Kind:** wrong answer
- **State:** mended
- **Test:** `locked-view.script` in `test/e2e`
- **Found by:** the outside review of 0f3ed47

**How it showed.** Write skew committed under `REPEATABLE READ`, `NOWAIT` saw no lock, and `SKIP LOCKED` gave one job to two
workers.

**Cause.** The names after `OF` were compared with those of the inputs of the join. A merged view leaves inputs that are named
after its tables, and joins on a nullable side leave one with no name.

**Fix.** A name leads to its relation, which knows the slots of its inputs. `OF` a join, a function, a `WITH` query or a system
catalog is 0A000.

**Cost.** None.
