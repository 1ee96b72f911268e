# A restarted node served although the only store of its site was old, if that store was damaged too

- **Kind:** promise
- **State:** mended
- **Test:** `TestOldDamagedStoreDoesNotMakeItsSiteWhole` in `internal/harness/sim`
- **Found by:** a developer who read the code

**How it showed.** In reading the code, and then in the simulator. That a node serves is an operator's leave to empty another site.

**Cause.** A sound store counted for its site only if it had flushed through the checkpoint. What a damaged one could salvage counted however old it was.

**Fix.** Both count only from the checkpoint on.

**Cost.** None.
