# 0.3.0 on one machine, and PostgreSQL beside it

Each run had a virtual machine of 32 AMD EPYC cores and 128 GiB to itself, on a host with other tenants. Every run passed its audit.
Waits are whole, in ms, for east / central / west, whose floors are 70 / 70 / 110. *Kept waiting* is how many seconds the cores, summed, waited for the host's, set-up included.

## Peak, in turn with 0.2.0

`tidewater bench --rate 150000 --cards 6000000 --duration 30s`, in this order. Each build ran its own generator. Refusals are answers of 53000, which the generator retries.

| build | a second | p50 | p99 | refusals | µs of CPU | kept waiting | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 54cd292 | 111,498 | 11,010 / 5,079 / 1,253 | 28,705 / 16,646 / 4,555 | 1,447,374 | 141 | **106** | not held; 0.18% failed |
| 2a68800 | 149,934 | 85 / 85 / 123 | 101 / 98 / 136 | 0 | 81 | 17 | on target |
| 54cd292 | 150,965 | 107 / 107 / 142 | 410 / 410 / 262 | 171,173 | 117 | 2 | not held |
| 2a68800 | 150,046 | 84 / 84 / 123 | 94 / 93 / 132 | 0 | 75 | 2 | on target |
| 54cd292 | 150,077 | 95 / 96 / 133 | 133 / 136 / 169 | 79,832 | 119 | 2 | held |
| 2a68800 | 149,903 | 85 / 85 / 123 | 97 / 96 / 135 | 0 | 85 | 6 | on target |

The host was busy during the first run, so that one says little about 0.2.0. Against the other two, the median of 81 µs is 31% less.

## Other loads

These are of 2a68800. `PEAK` is the flags above.

| flags | a second | p50 | p99 | µs of CPU | kept waiting | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `PEAK --secure` | 150,016 | 86 / 86 / 124 | 100 / 98 / 136 | 90 | 6, with the next | on target |
| `tpcc,warehouses=10,rate=5000`, 20 s | 4,794 | 124 / 124 / 171 | 1,417 / 1,409 / 1,524 | 1,432 | | not held |
| `ledger,rate=40000`, 20 s | 36,381 | 4,325 / 4,522 / 4,031 | 5,964 / 6,160 / 4,948 | 358 | **22** | not held; 17,464 refusals |
| `tenants,rate=130000`, 20 s | 129,891 | 82 / 83 / 123 | 92 / 92 / 132 | 78 | 6 | held |
| `batches,rate=20000`, 20 s | 19,960 | 84 / 84 / 123 | 97 / 97 / 137 | 362 | 0 | held |
| `PEAK --workload uuids` | 149,877 | 85 / 84 / 123 | 98 / 96 / 135 | 76 | 1 | on target |
| `PEAK --workload guarded` | 149,928 | 85 / 84 / 123 | 97 / 96 / 134 | 80 | 2 | on target |
| 150,000 with 60 million cards, 45 s | 149,953 | 87 / 86 / 125 | 238 / 226 / 262 | 91 | 6 | held, not on target |

No request failed in these runs, and only `ledger` met refusals. With 60 million cards the largest node took 5.1 GiB, where it takes 2.4 with 6 million.
That run began as soon as the cards were loaded, and we did not look at which of its seconds were slow.
The earlier runs of `ledger` and TPC-C lasted 6 s, and their waits were not judged. So these two do not show whether the build, the host or the length made them worse.

## Wait against load

`tidewater bench --rate RATE --cards 6000000 --duration 20s`, at 06a5c7d. The first four were kept waiting for 4 s in all, and the last three for 9 s.
That build gave the deciding thread a real-time priority, which the release does not, and collected garbage more often.
[The plot](../../bench/plots/peak.png) has these runs, and the three of 2a68800 above. [Its data](../../bench/data/load/peak) hold only a part of each result's fields.

| offered | a second | p50 | p99 | µs of CPU | verdict |
| --- | --- | --- | --- | --- | --- |
| 200 | 205 | 75 / 75 / 115 | 80 / 80 / 119 | 8,750 | on target |
| 5,000 | 5,019 | 77 / 77 / 116 | 81 / 80 / 120 | 534 | on target |
| 50,000 | 49,935 | 80 / 80 / 119 | 87 / 87 / 125 | 110 | on target |
| 100,000 | 99,972 | 84 / 84 / 122 | 93 / 93 / 132 | 92 | on target |
| 150,000 | 149,939 | 86 / 86 / 124 | 128 / 125 / 166 | 84 | held, not on target |
| 200,000 | 199,680 | 93 / 92 / 130 | 132 / 131 / 161 | 80 | held, not on target |
| 250,000 | 249,100 | 120 / 113 / 144 | 330 / 295 / 246 | 71 | not held |

## PostgreSQL 15.18

`bench/peer WORKLOAD SECONDS RUN…`, with 8 GB of buffers for each server, and no pooler. *Far* has the lab's delays, through the kernel's network and `bench/wan`, and 300 connections. *Near* has none.
CPU is of the primary and both standbys. No group of runs was kept waiting for more than 4 s.

| workload | run | seconds | a second | p50 | p99 | µs of CPU | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | `far:100` | 20 | 101 | 145 / 74 / 185 | 186 / 141 / 272 | 2,029 | held |
| | `far:200` | 20 | 201 | 145 / 74 / 185 | 223 / 178 / 255 | 1,729 | held |
| | `far:300` | 20 | 298 | 145 / 74 / 185 | 261 / 186 / 307 | 1,939 | not held, narrowly |
| | `far:400` | 20 | 408 | 145 / 74 / 185 | 3,768 / 5,505 / 5,571 | 1,681 | not held |
| | `near:10000:96` | 10 | 10,041 | 3 | 17 | 586 | held |
| | `near:20000:96` | 10 | 13,088 | 5,767 | 8,127 | 730 | not held |
| | `near:30000:192` | 10 | 12,948 | 12,911 | 19,005 | 864 | not held |
| | `near:45000:192` | 10 | 12,999 | 24,773 | never | 842 | not held; 19% failed |
| `ledger` | `far:25` | 10 | 23 | 155 / 83 / 195 | 359 / 183 / 425 | 10,556 | not held, of only 233 requests |
| | `far:50` | 12 | 51 | 151 / 83 / 191 | 391 / 299 / 453 | 3,018 | not held |
| | `far:150` | 12 | 105 | 2,441 / 2,146 / 2,064 | 29,622 / 27,787 / 28,049 | 4,490 | not held |
| | `near:1000:24` | 10 | 1,011 | 3 | 9 | 1,763 | held |
| | `near:2000:24` | 10 | 2,002 | 3 | 31 | 1,294 | held |
| | `near:4000:96` | 12 | 522 | never | never | 5,830 | not held; 92% failed |
| | `near:10000:96` | 12 | 307 | never | never | 8,753 | not held; 98% failed |
| `tpcc,warehouses=10` | `far:50` | 12 | 48 | 151 / 79 / 191 | 216 / 162 / 297 | 6,334 | held |
| | `far:150` | 12 | 157 | 148 / 76 / 188 | 408 / 320 / 457 | 3,640 | not held |
| | `near:2000:48` | 12 | 1,995 | 3 | 26 | 1,735 | held |
| | `near:5000:96` | 12 | 4,955 | 11 | 173 | 1,789 | held, the most that was tried |

A near run gives its worst site's wait. Every payment of `ledger` locks one of ten fee accounts, which is why it holds so little with the delays.
We did not find out why it collapses with 96 connections. We guessed at deadlocks, but nothing was retried. More than 2,000 may be held with fewer connections.

## Earlier runs

The benchmarks' page listed these before, three runs each, of builds between 0.2.0 and this one.

| flags | result | µs of CPU |
| --- | --- | --- |
| `PEAK` | on target: p99 28 to 37 ms above the floor | 79 to 87 |
| the same, on a host that kept the cores waiting | not held: 122,000 to 154,000 a second | 82 to 94 |
| `ledger,rate=40000`, 6 s | all commit; the waits were not judged | 281 to 299 |
| `batches,rate=20000`, 6 s | the same | 311 to 404 |
| `tpcc,warehouses=10,rate=5000`, 6 s | all commit in two runs, and 3,025 a second in the third | 1,650 to 1,990 |
