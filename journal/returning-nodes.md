# A node that returns

## The problem

At 099e3b7 the logs kept 1 GiB, which is about 78 s of peak. A node that was away for longer discarded its rows, and after 30 s its site had begun to copy them anyway.
A bucket was copied 64 KiB at a time, ten times a second. At 10 TB a bucket has 39 GB, so a reboot would have cost 17 hours. That is read from the code, not measured.

## Keeping the logs

| option | |
| --- | --- |
| a larger `history_mib` | not built: it is part of every disk's reserve, all the time |
| keep them while the node has its share | not built: one that is a minute late would lose its rows, just as the others begin hours of copying |
| **keep what follows any member's last flush, while there is room** | a tenth of the disk at most, and only while another tenth is free |

The bound goes by what is free now, so twelve nodes on one disk all give way together. Once a holder has trimmed past a store's frontier it keeps nothing more for that store.
A node that has lost its share keeps its rows until it has one again, and is given those rows.

**What it costs.** A node that starts reads all its logs, so a holder that restarts during another node's long absence starts slowly. We have not measured that.

## Repair

With second copies `repair_after` can be ten minutes. But two absent nodes of four share a sixth of the buckets, and a site with one copy lacks a whole share. To give their shares away early would copy
six times as much as is lacking, and then move it back. So after 30 s only the lacking buckets get a further copy, which goes once an absent node has caught up.

## Pace

Each node compares its frontier's worst lag in a quarter of a second with the best such period of late. If any node of the site is 30 ms over, copies and replays halve their speed, down to an eighth. Otherwise they gain a sixteenth. A replay has since come to go by [the square of that share](refilling.md#the-pace-of-a-replay).

All runs are single ones, in a lab on four cores of a busy machine. The large bucket had a million rows, which compress about fifteen times.

| run | result |
| --- | --- |
| one bucket of 480 MB, from the same site, with no traffic | 9.2 s, the slow start included: 52 MB a second. The old pace gives 750 s |
| the same from another site, 150 ms away, in chunks of up to 8 MiB | **not done in 80 s**. A chunk of 2 MiB took 0.21 s, and one of 4 MiB 2.2 s. The transport compresses only up to 4 MiB, and gave the copy about 2 MB a second of the link. Chunks now end at 2 MiB |
| a node is away for 60 s at 6,000 fares a second, with the cores nearly full | it served after 3.7 s, and copied nothing. **Fares waited up to 1.2 s**, and the adjudicator moved |
| away for 120 s at 3,000, after the changes below | it served after 4.1 s, and copied nothing. p99 stayed under 230 ms meanwhile |

The two replays had different loads, so they do not show what the changes gained.

## What we guessed wrong

- That 200,000 writes a second delay nobody, and need no pace. On full cores they do, so that rate now halves too. A replay also prefers a voter through which commits need not pass.
- That one large chunk for each round trip fills a long link. To go faster between sites, a bucket would have to be fetched in several parts at once.
- That a second copy should stay where it was given. A node that returned during a repair then had 44 buckets copied, which were whole elsewhere. Rows that a node has now count before rows that it was promised.
