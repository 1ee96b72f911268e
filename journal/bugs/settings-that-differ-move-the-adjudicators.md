# While nodes disagreed on `adjudicators`, two epochs began every 8 s

- **Kind:** hang
- **State:** mended
- **Test:** `TestNodesThatDisagreeOnPlacementKeepTheEpoch` in `internal/harness/sim`
- **Found by:** the outside review of 0f3ed47

**How it showed.** During a rolling restart with a new cluster file, commits paused again and again. `placement` did the same, and `second_copies` had rows copied and dropped in turn.

**Cause.** Each member of the council planned by its own file, and undid the last one's plan.

**Fix.** Nodes tell each other these settings, and all plan with the fewest adjudicators and the most copies that any within reach wants.

**Cost.** Protocol: a ping is up to 13 bytes longer.
