# Figures of earlier builds

The benchmarks' page listed these until 0.3.0. Each link leads to the run's commit, command and raw result.

*The lab* is nine nodes and the generator on one virtual machine of 32 AMD EPYC cores. Links are 70, 110 and 150 ms, so the floors are 70 ms at east and
central, and 110 at west. Clocks are up to 40 ms wrong. *Servers* are virtual machines of 8 cores. Every run of a load passed its audit.

| load | where | result |
| --- | --- | --- |
| 2,000 fares a second | the lab | [on target](../group-commit.md): p99 15 ms above the floor, on 3.2 cores |
| 50,000 fares a second with 1% of packets lost | three servers | [on target](links.md): p99 96, 97 and 130 ms |
| 400,000 fares a second | 24 servers | [held, but not on target](machines.md#more-servers): p99 118, 110 and 181 ms |
| the highest load held | three servers | [80,000 a second](machines.md#beside-postgresql-15); PostgreSQL 15 with synchronous standbys held 200 |
| the adjudicator's node is killed or silent, at 40,000 a second | the lab, with twelve nodes | [longest waits of 358 and 352 ms](faults.md), where the aim is 300 |
| a rough day, at 30,000 a second | the same | [**not held**](faults.md): p99 238, 418 and 255 ms, and one pause of 3.5 s |
| east's links delayed by 2 s, at 20,000 a second | the lab | [p99 of at most 134 ms](lab.md#targets) at the other sites, on a floor of 110 |
| interactive transactions on one row | the lab | [11 commits a second](contention.md), shared evenly by the sites |
| three times the best throughput, for 30 s | the lab | [TPC-C keeps its throughput; `caps` falls to a third](overload.md) |
| TPC-C as functions, 5,000 a second | the lab | [held with 50 warehouses, and **not with 10**](tpc.md) |
| the batches, 20,000 a second | the lab, for 6 s | [all commit](../where-the-time-goes.md#the-same-on-one-machine), at 311 to 404 µs. When last judged, they were [**not held**](../ordinary-applications.md#on-32-cores) |
| `aged`, 100,000 a second for 165 s, while partitions are exported and dropped | the lab, once | [held, but **not on target**](../years.md#whole-clusters): p99 158, 158 and 198 ms, at 151 µs, with level memory and disk |
| 80,000 fares a second, after 100 million entries | the lab, once | [150 µs a commit](../years.md#whole-clusters), or 1.21 times as much as with none |
| `COPY` and index builds, of 3 million rows | four busy cores | [rows a second](../years.md#what-is-left): 194,000 for a `COPY` with an index, 314,000 for an index, and 98,000 for a unique one |
| `tenants`, 130,000 a second for 8 s | the lab, with six ranges | [held](../ranges.md#what-it-gives), at 75 µs a commit |
| reports over a million entries | four busy cores | [0.05 to 0.73 s](../reports.md#figures), where PostgreSQL 15 takes 0.04 to 0.30. With five million, **two take over five times as long** as there |
| a backup of 6 million cards, at 50,000 a second | the lab | [on target](lab.md#operations) |
| a rolling restart, at 50,000 a second | the lab | [no request fails](lab.md#operations); the slowest takes about 450 ms |

![Wait against load](../../bench/plots/machines-peak.png)
