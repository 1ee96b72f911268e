# Placement: gathered or spread, and how many adjudicators?

Any node may adjudicate. More of them share the work, but a transaction that spans two holds its keys while they talk.
Lab figures are from the [benchmarks' machine](../bench/README.md) at `fac0a9d`, in ms above the floor for east/central/west.

## Gathered or spread

One run each. The spread ones ran side by side, with `--placement spread`, and the gathered ones are from `87b39b2`.

| | gathered | spread |
| --- | --- | --- |
| `bench/run --rate 300`, p99 | 9/9/9 | 245/221/242, not held |
| `bench/run --rate 2000`, p99 | 10/10/9 | 733/549/414 |
| `bench/traffic/run 90 3 tariff`, worst p99 | 9 | 361 |
| `bench/traffic/run 90 3 tpcb`, worst p99 | 9 | 5,125, and a client got an error |

Spread, a hold lasts a wide-area round trip, and every commit waits for the farthest log. So control gathers the
adjudicators, opposite the longest link. On three other triangles that kept p99 within 27 ms of every floor at 50,000 a second.
`spread` stays, since the contract names it and it tests holds hard.

Since [contended tables are gathered](holds.md), spread no longer queues on hot rows, but it still does not hold `peak`: one run
at 2,000 a second had p99 265 above west's floor, and 1,274 above east's, whose generator ran out of connections (65058e9). Most transactions still wait for a hold, and all for the farthest log.

## How many

`bench/run --cards 1000000 --rate 50000 --duration 8s --adjudicators N`, in turn, twice each.

| adjudicators | µs a commit | p50 | worst p99 |
| --- | --- | --- | --- |
| 1 | 229, 227 | 12, 12 | 29, 25 |
| 2 | 280, 270 | 14, 13 | 36, 26 |
| 3 | 310, 315 | 14, 14 | 29, 25 |

`bench/traffic/run 10000 4`, once each, with the worst p99:

| script | one | three |
| --- | --- | --- |
| `tpcb` | 14 | 15 |
| `orders` | 26 | 27 |
| `tariff` | 13 | 14 |
| `pools` | 13 | **3,340 commits a second**, and a growing queue |

`pools` writes three hot rows in different ranges, so one of them is always held across a local round trip.

On twelve real machines of 8 cores, in single runs of 20 s without an audit:

| adjudicators | commit | p99 by the second, at 150,000 a second | most commits a second |
| --- | --- | --- | --- |
| 1 | `dbd821e` | about 35 to 80 above the floor | near 185,000 |
| 4 | `9c665c3` | 200 to 500 ms | near 155,000 |

[Holds](holds.md) have become cheaper since those commits.

## The choice

One adjudicator is the default. We had guessed that two or three would be best at 150,000 a second, but each adds
about 40 µs a commit, and none of these runs gained from it. The price is that one machine bounds the cluster, so
a commit must be [cheap there](one-adjudicator.md). `adjudicators` stays as a setting, for traffic that falls apart by key.
