# A restored table misled its subscribers, the change feed, or its own readers

- **Kind:** lost data
- **State:** mended
- **Test:** `TestTableThatWouldMisleadIsRefused` in `internal/server/backup`, and `TestPartitionsAreLockedShownAndRestored` in `test/e2e`
- **Found by:** a tester, and a review for the view

**How it showed.** A table came back under its old name, in a publication of all tables. Its subscriber got none of the rows, and dropped their updates. `tidewater.changes` showed the rows under `restoring_…`, and never the renaming. In another cluster, a `regclass` column named other tables. A materialized view that had never been populated came back as an empty table.

**Cause.** `restore --table` edits the catalog by hand and copies stored bytes, so it lacked what SQL does for the same change.

**Fix.** The renaming is announced to the feed. The other three are refused before anything is changed, each with the way that works. To publish the rows would have stopped every subscriber at the manual's own `--as`, whose table no subscriber has.

**Cost.** Under a publication of all tables or of its schema, a table comes back through another name and an `INSERT`. One that holds OIDs as names goes into another cluster only if the OIDs mean the same there.
