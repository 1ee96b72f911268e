# Reserving room on the disks

**The problem.** Reports of a disk are up to a second late, so [work in flight filled every disk](bugs/large-commits-fill-every-disk.md). The first ledger stopped that, and
[refused work that fitted](bugs/work-that-fits-is-refused-for-room.md). It also gave [no way back](bugs/full-disks-cannot-drop-a-table.md) from disks that were full already.

## Who reserves what

| work | where | until |
| --- | --- | --- |
| a request of over 4 KiB that goes whole | its node's part of the room (`txn/ledger.go`) | its fate is known, and the reports must show it |
| such a request of over 1 MiB, beyond a quarter of that part | a loan from the first adjudicator's node (`txn/loans.go`) | the reports must show it |
| the pieces of a large commit | the adjudicator (`adjudicator/stageroom.go`) | its stage ends |
| scratch files | its node's own disk | they are closed |
| a chunk of a copy of rows | its node's own disk, behind scratch files (`Board.ReserveForChore`) | the reports must show it |
| the move of a large commit | the adjudicator has, with its pieces. It goes in small steps, and waits in the reserve's last eighth. At most 16 large commits wait so | |

Every run of the simulator ends by checking that no gateway has memory or disk reserved. Every SQL script checks the same of statements' memory and scratch files.
Every test of real processes ends by checking both at each node that answers and has no clients, by its metrics `tidewater_reserved_*`.

## Options

| for | option | result |
| --- | --- | --- |
| loads under `spread` | a fixed *n*th for each node | built first. It refused 20 MB on nine empty disks of 400 MiB |
| | let each node's one request take all the room | not built: nine such loads fill the disks. With a third of the room, it stands in until format 10 |
| | loans that are given back | not built: a lost node or message needs leases |
| | loans that run out | chosen. An aborted request keeps its room for a few seconds |
| loads side by side | reserve piece by piece | built first. All run out together |
| | refuse by the announced size | not built: logs are trimmed while a load goes on, so it would refuse some that fit |
| | let the announced size keep only newcomers out | chosen |
| small transactions | reserve for each call | not built: a lock on the busiest path. Those of over 4 KiB take the way that reserves once the node's part is under 1 GiB |
| full disks | give ballast up at the first failed write | not built: one full node of a healthy cluster would spend it on the next commits |
| | give half up when the cluster needs that disk, and the rest at a start | chosen. What has filled the disks may take the first half |

## What we guessed wrong

That room for the `DROP` was enough. On three disks of 400 MiB it committed, and free room then stayed at 13 MiB, though 60 MiB had been dropped: compactions leave a thirty-second of the disk alone.

## What is left

A `DELETE` takes room before it frees any: about four times its keys. One that needs more than the disk has cannot commit, and gets 53000.
Transactions of under 4 KiB reserve nothing, and a call is judged by its template's last attempt. The reserve takes those up.
