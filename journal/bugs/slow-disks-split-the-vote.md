# Where every disk was slow, the council could take a minute to elect a leader

- **Kind:** hang
- **State:** mended
- **Test:** `TestSlowDisksElectALeader` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, once the [watermark](cut-or-removed-log-passes-for-whole.md) had changed the test's timing. Each sync
took 1.2 s, and the home site was lost as a revision was under way. Six members stood at once, and split the vote seven times in 50 s.

**Cause.** A member gives way to an earlier candidate for a time that goes by round trips. But a candidate saves its term before it asks for
votes, so on a slow disk its next request came after the others had stood again.

**Fix.** A candidate with a slow disk is given 6 s more. In 40 runs with other luck, the epoch then ended within 28 s, where one of 24 had
taken 60.

**Cost.** If such a candidate runs and gets nowhere, the next stands 6 s later.
