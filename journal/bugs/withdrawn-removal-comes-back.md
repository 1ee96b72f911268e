# A removal that was taken back during a cut happened when the cut healed

- **Kind:** promise
- **State:** mended
- **Test:** `TestRemovalThatWasTakenBackIsForgotten` in `internal/control`
- **Found by:** a tester, on real processes

**How it showed.** West was cut off after `member remove` had begun, and missed the `member add` that took it back. After the cut the node was drained and removed, with no command.

**Cause.** Every node kept a request for 30 s, and only a later request replaced it.

**Fix.** A node forgets such a request when a revision takes it back, or when it has missed a revision. From format 10 a request names the revision that it follows, and is ignored if the members may have changed the other way since. The command repeats what it still wants.

**Cost.** A command that is interrupted is more often left unfinished. Run it again.
