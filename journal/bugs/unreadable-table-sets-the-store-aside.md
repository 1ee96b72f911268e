# A sound store was set aside because the node was not permitted to read one of its files

- **Kind:** promise
- **State:** mended
- **Test:** `TestTableThatMayNotBeReadIsNotDamage` in `internal/storage/store`
- **Found by:** a developer who read the code

**How it showed.** By reading, and then in a test. A table with the wrong owner made the node take its store for damaged, and go on with an
empty one. The same mistake at all sites would have left the cluster waiting until an operator put the folders back.

**Cause.** An error of the machine was told from damage as Pebble opened, but not as the checkpoint was read, which is when a table is first
opened.

**Fix.** It is told there too. The node says why, and does not start.

**Cost.** None.

**Repair.** Stop the node, mend the files' permissions, and rename `store.damaged` to `store`, unless status says healthy.
