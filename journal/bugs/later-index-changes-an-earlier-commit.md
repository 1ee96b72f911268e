# A REINDEX or a DROP INDEX changed the order in which earlier commits were sent

- **Kind:** hang
- **State:** mended
- **Test:** `TestStreamGivesATrueCopy` in `test/e2e`
- **Found by:** a review of 8a43593f, on real processes

**How it showed.** A subscriber that was behind stopped for good with 23505.

**Cause.** The order went by the indexes of the table's last definition.

**Fix.** A published table keeps its former definition when it loses an index's id. The order goes by the indexes of the commit, with any that the
commit itself dropped.

**Cost.** One more row of the catalog for each such change.
