# A large commit whose node stalls gets its error after more than 10 s

- **Kind:** promise
- **State:** open
- **Test:** `TestLargeCommitThatStallsIsAnsweredInTime` in `internal/harness/sim`
- **Found by:** the simulator, with lasting faults

**How it showed.** On slow disks, a commit's pieces went one by one, and then a site was lost. The client got 57P03 after 14.8 s (seed 33025958). In the script its own node is cut off after 8 s, and the error comes after 10.8 s.
The error is true: nothing commits.

**Cause.** A piece has its time from when any piece last committed. Unlike other calls, it is not given up when its request is overdue at a node that has stalled.
A piece that commits is progress however long it took. In the lasting seeds 33013501, 33025958, 44002404 and 44004336, one piece took 4.6 to 5.7 s. That made its statement a long one, which then had 9 s more for its other waits.
So it was in the lasting seeds 44014713, 44016126, 44018075, 44019856 and 44019871, whose slowest pieces took 3.6 to 6.8 s. The last had no other wait: only four slow pieces in a row.
Of [the other late seeds](../runs/after-0.1.0.md#seeds), those under `spread` were [claims of sequences](claims-outlast-their-statement.md). 33025051 is a `CREATE INDEX` of 11.9 s, and the lasting 33025639 a read of changes after 17.7 s. Neither was traced.

**Fix.** None yet. A trial gave each piece its request's due time. The script was then answered after 9.0 s, but the seed no sooner, so that is not the whole cause.
And slow disks or the pieces themselves can stop the frontier for 2 s, which counts as a stall. The trial would so give up large commits that are making progress, which is worse than a late error.
To charge a slow piece would likewise end a commit on a narrow link. Nor does a change of epoch tell the two apart: three of those seeds had none meanwhile.

**Cost.** None.
