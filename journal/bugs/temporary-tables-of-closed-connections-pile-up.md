# The temporary tables of closed connections pile up

- **Kind:** promise
- **State:** mended
- **Test:** `TestJanitorKeepsUpWithEightClients` in `internal/sql/session`
- **Found by:** a review, with a script on real processes

**How it showed.** Eight clients kept connecting, making one temporary table of 100 columns, and leaving, seven times a second in all. Under one a second was dropped.
After 80 s the role had its 4 MiB of definitions, and `CREATE` got 54000. The test deals out the turns itself, and counts the tables that are left.

**Cause.** `drop` in `session/janitor.go` drops one schema in each transaction. So it has one place in the line of schema changes, where each client has one too. Nothing holds those back.

**Fix.** In its turn the janitor drops all that waits in one database. If that fails it tries halves, so that one schema holds up no others.
`Tidy` now also finds this process's own schemas that have no session. Those had stayed until a restart after an outage of a minute, or if a `CREATE` in doubt committed late (`TestTidyDropsWhatTheJanitorMissed`).

**Cost.** None.
