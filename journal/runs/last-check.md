# The check after the last fix

All runs are of 7df2d3cf, the last commit that changes the program, with fresh seeds. **None showed a lost commit, a wrong order or a failed audit.** Several failed on waits.
Each had cores of its own on one machine of 32, but they ran side by side and shared one disk, which took up to 400 MB a second. The load reached 75. So only the second tries were nearly quiet.

| run | seed | result |
| --- | --- | --- |
| `referee -faults every,back -load 1000 -duration 16m` | 710082745 | **failed**: `error-code` 10, `hang` 6. 150,234 requests succeeded, through 55 faults |
| the same under `--placement spread` | 961806711 | **failed**: `error-code` 3, `hang` 6, a pause of 3 s. It ended after 36 faults, since the cluster was not healthy a minute after `wipe-round` |
| `referee -faults none -load 1000` | 914110185 | passed |
| `referee -faults back -nodes-per-site 1 -duration 150s` | 107324372 | passed |
| `tidewater check` | 1003791666 | passed |
| `tidewater check --large` | 904283749 | passed |
| `tidewater check --aimed` | 499163011 | **failed**: a contended request waited 3.6 s in `late-node`, which followed `slow-disks-stay` |
| the same, a second time | 499163011 | **failed** in the same place, with 9.6 s. Not traced |
| `tidewater check --hostile` | 699220520 | **failed**: 26 p99s, of up to 0.76 s, and 110 times 503 from `/readyz` |
| the same, a second time, on 16 cores | 699220520 | **failed**: every p99 held, but `/readyz` gave 503 22 times. Those printed came under `large-commits` |
| the replayer: `-ops ops5.txt -schema schema5.sql -rare -clients 100 -d 70s -faults kill,pause,cutsite` | 330395413 | no difference in 43,324 commits |
| a rolling upgrade from 8a43593f under load, with one node taken back | | none of 42,988 acknowledged transfers was lost. 19 requests got 57P01 |
| restores of that cluster's backup and archive, which 8a43593f wrote | | all three were whole |
| the 21 outside cases of SQL | | 14 agree with PostgreSQL, as under 0.1.0 |

The referee's printed examples of `error-code` are 55P03 in or just after a fault, mostly beside large commits. Those of `hang` took 11 to 12.4 s: calls of four commits, and writers of a locked table. Neither was traced.

## The outside scripts of bugs

Of 211, 204 passed at once. The 17 of lost data then passed twice more.

| script | why it failed |
| --- | --- |
| `small-differences-from-postgresqls-own-tests` | **one of its nine cases differs again.** The fix of an aliased row's keys [was undone](../bugs/small-differences-from-postgres.md), since it changed what 0.1.0's indexes compute |
| `one-full-disk-gives-the-archive-a-gap`, `one-full-disk-loses-a-slot-everywhere` | the machine's own disk had 19 GB free of 252, and nodes keep logs for readers [only while a tenth is free](../../docs/operate/replication.md#how-long-a-slot-is-waited-for). With room, they passed four and three times |
| `narrow-home-stalls-other-sites` | a pause of 3.6 s, where 3 are allowed, on cores that another script shared. By itself it passed twice, with 1.9 s at most |
| `eight-nodes-wait-for-the-ninth`, `copy-query-gets-40001`, `answer-takes-over-10-s` | these are known issues |

[What the fixes cost](after-0.1.0.md#what-the-fixes-cost-a-fare) was measured on another machine.
