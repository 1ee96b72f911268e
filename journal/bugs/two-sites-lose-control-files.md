# Two sites lost the file `control`, and the cluster went on without commits that both still had in their logs

- **Kind:** lost data
- **State:** mended
- **Test:** `TestTwoSitesThatLostPartsOfTheirDisksWait` and `TestTwoSitesThatLostControlDecideNoRevisionTwice` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator. Central was down while the others began an epoch and committed. Both then lost `control`, or got an old
one, and their stores too. They took central's epoch for the last, gave it a second successor, and served without the commits. With their
stores they waited, and status spoke of a fail-over.

**Cause.** A node was taken to remember its seat if its list of boots named the seat's process, although the votes are in `control`. And
nobody asked whether a node had the log of a later epoch.

**Fix.** A node writes `control` before it first lists a boot. If it later finds none, the new file names the last process whose votes are
lost, and the node testifies [that it has forgotten](two-emptied-sites-go-on.md). Also, no epoch is ended while a node within reach has the
log of a later one. Status says both.

**Cost.** If `control` is lost or damaged in two sites at once, the cluster needs `member abandon`; or those files or a backup, if the third
site has missed an epoch. Format 7: eight bytes in `control`, and one in a ping.

**Repair.** If two sites ever lost that file at once, ask `tidewater.outcome` about what was acknowledged before.
