# After a power loss, a node refused its own log as not being the one that was vouched for

- **Kind:** hang
- **State:** mended
- **Test:** `TestListThatIsSavedBeforeControlKeepsItsLog` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator. A node whose disk had been vouched for started without its list of boots, became a voter, and lost
power before it had saved `control`. It then did not start until it was emptied.

**Cause.** A new voter cut its list down to itself, in another lane than the one that saves `control`. That file still named only earlier
processes, so the log seemed to be another disk's.

**Fix.** It drops only the entry that stands for unknown processes. And a log that has a segment from after the vouch needs no list.

**Cost.** None.
