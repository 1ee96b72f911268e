# Under spread, a busy application's waits grew for as long as a fault lasted

- **Kind:** promise
- **State:** mended
- **Test:** `TestBusySpreadClusterCommitsInOneRoundTripDuringAFault` in `internal/harness/sim`
- **Found by:** a run of `tidewater check`

**How it showed.** In `tidewater check --placement spread --seed 202` the load waited up to 9.9 s, while uncontended writes of other clients
took at most 1.5 s.

**Cause.** A commit took two or three round trips, and with a site or a link gone those were 150 to 260 ms each. A site that lacked a store
also borrowed each row. The load's connections, fewer by those to the lost nodes, were then all in use.

**Fix.** A cluster that has lately made 200 commits a second *retreats* to one adjudicator while a node or a link is out of order, at a site
that has all its stores. It spreads them again a second after all is well, or after 30 s if the cause was a slow machine. It takes a machine
for slow after half a second, since most commits wait for its holds.

**Cost.** A busy cluster is not spread during a fault, so a check with a load tries the holds between sites only as each fault begins. A bad
link costs two hand-offs, of about 0.6 s each, where it cost none. A quiet cluster is as it was.
