# A table's first copy never ended if its node failed while it dropped the copy's slot

- **Kind:** hang
- **State:** mended
- **Test:** `TestSlotOfAFirstCopyOutlastsTheAnswerToItsDrop` in `test/e2e`
- **Found by:** a review of the change before its release

**How it showed.** A site was killed while PostgreSQL 15 copied four tables. One stayed in state `f`, got no more changes, and its worker logged `replication slot "pg_…_sync_…" does not exist` for ever.

**Cause.** The subscriber drops that slot before it notes that the table is done. If it gets no answer, it wants the slot again. Here a drop is decided a trip between sites before it is answered.

**Fix.** The drop of such a slot only makes it temporary. It goes at the connection's next command or its end, or a minute after the node has failed.

**Cost.** One more commit for each table. [A later fix](first-copy-never-ends-after-a-minute.md) covers a subscriber that stays away for longer.
