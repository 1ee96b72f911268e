# An ALTER TABLE with a rewrite and another action changed all earlier commits

- **Kind:** lost data
- **State:** mended
- **Test:** `TestStreamGivesATrueCopy` in `test/e2e`
- **Found by:** a test of clients and connectors, on real processes

**How it showed.** After `ALTER TABLE t DROP note, ALTER n TYPE numeric`, `tidewater.changes` lacked `note` in all of the table's history. A subscriber that was behind got wrong values, or skipped the updates of a table without a key.
After `DROP CONSTRAINT` in that place, it could stop at a duplicate.

**Cause.** The rewrite retired the table's id with the definition as altered so far. The one from before a statement was kept only for ids that outlasted it.

**Fix.** To retire an id keeps the definition that the statement found too, if that differs.

**Cost.** None.
