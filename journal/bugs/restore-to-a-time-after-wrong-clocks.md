# A restore to a time left out commits after a start with wrong clocks

- **Kind:** lost data
- **State:** mended
- **Test:** `TestTimeIsRefusedWhileWrongClocksHadYetToShow` and `TestArchiversClockShowsThatAllOthersAreWrong` in `internal/server/backup`
- **Found by:** a review of 8a43593f, on real processes

**How it showed.** After a start with clocks an hour fast, `--before` any time in that hour gave the database as it was before the start.

**Cause.** Only the chunk that passed the time was asked for its lead, and it was archived while the clocks were as wrong as the timestamps.
Timestamps that were behind were not recorded at all. `TestMomentsOutOfReachAreRefused` pinned the mistake.

**Fix.** A lead of either sign in any later file refuses the time, unless an epoch began in between at which it can have come about. A file's name has
its lead, so later files need not be read.

A tester then ended the archive before the clocks were set right, so that no file had a lead. So each request now carries the archiver's own time, and the node
records the least lead that this proves: a late request can only make it smaller.

**Cost.** A restore to a time reads all later files that 0.1.0 wrote. An archiver whose own clock was over a second off makes the times before that
unusable too, and leaves commit timestamps. If no right clock ran meanwhile, [nothing shows the lead](no-right-clock-saw-the-lead.md).
