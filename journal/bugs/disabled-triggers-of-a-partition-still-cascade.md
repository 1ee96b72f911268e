# A partition's disabled triggers still cascaded

- **Kind:** lost data
- **State:** mended
- **Test:** `partitiontriggers.txt` in `internal/sql/sqltest/testdata`
- **Found by:** a comparison with PostgreSQL 15 on real processes

**How it showed.** After `ALTER TABLE cards_1 DISABLE TRIGGER ALL`, a `DELETE` from that partition deleted the cards' rides, which PostgreSQL keeps. Under a table whose own triggers were off, a partition whose triggers were on left orphans.

**Cause.** The foreign keys that lead to a partitioned table had one switch, the table's. In PostgreSQL each partition has its own triggers.

**Fix.** A partition stores the keys for which it differs from its table, and `Table.ReactsTo` is the one place that answers. `ONLY` leaves the partitions as they were, and a new partition begins with all on.
A catalog of format 9 has no such list, and so keeps its meaning.

**Cost.** The fix holds from format 10 on. It then takes a superuser to switch such a partition's triggers, as in PostgreSQL.
