# `DISABLE TRIGGER ALL` on a table switched off its partitions' own foreign keys

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`, with `partitiontriggers.txt`
- **Found by:** a review of earlier fixes, on real processes

**How it showed.** A partition took an orphan, and a cascade from it was skipped. `ENABLE` likewise switched on what had been disabled for the partition alone.

**Cause.** The command was passed on to each partition for all of its keys.

**Fix.** It reaches only the keys that the partition inherits. The others keep their state.

**Cost.** None.
