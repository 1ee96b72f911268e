# A commit of over 1 MiB got no answer for 45 s, while other large commits went on

- **Kind:** hang
- **State:** mended
- **Test:** `TestLostPiecesAreSentAgain` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, when pieces of its [preload](large-commit-pauses-narrow-links.md) were lost, as they are with a
connection or with the node by which they enter a site.

**Cause.** Its pieces might be queued behind those of other preloads, so any progress of those counted as its own. It then neither sent its
pieces again nor gave up.

**Fix.** Only a piece that was sent before its own first missing one counts. One that was sent later has overtaken it.

**Cost.** None.
