# Hot keys: try again at the origin, or beside the adjudicator?

`baseline` held `uniform` at 90,000 requests a second, and `peak` at 150. The difference is a few hot rows: a
transaction that is tried again from its client's site keeps its row for a wide-area round trip.

## The two sides

Reruns beside the adjudicator came in `08efd26`. At `87b39b2`, `TIDEWATER_RETRY=origin` turns them off, and `c1bfdfc`
removed that switch. The pairs below ran side by side, on the [benchmarks' machine](../bench/README.md). Waits are the worst site's, in ms
above its floor.

| at `87b39b2` | at the origin | beside the adjudicator |
| --- | --- | --- |
| `bench/run --rate 300 --duration 8s`, p99 | 2044, 831, 1454 | 9, 9, 9 |
| `bench/traffic/run 90 3 tpcb`, one run each, apart | p99 5,200, and a client got an error | p99 9 |
| `bench/traffic/run 90 3 tariff`, the same | p99 313 | p99 9 |

We rerun beside the adjudicator. `peak` is then held at 100,000 a second. The price is that SQL runs in the one place
that everyone waits for, so a rerun is bounded to about a millisecond, and anything larger still takes turns from its origin.

## Traffic that is unlike Ferrolink

`bench/traffic/run 10000 4`, one run, at `fac0a9d`. Each script kept up with its 10,000 a second, and the tables added up.

| script | what is hot | p50 | p99 |
| --- | --- | --- | --- |
| `tpcb` | three branches, in a pipeline | 10 | 14 |
| `unprepared` | the same, in one simple query | 10 | 14 |
| `orders` | four counters that key the inserted rows | 22 | 26 |
| `pools` | any three of six rows | 10 | 13 |
| `tariff` | a row that all read, and 1% rewrite | 9 | 13 |
| `moving` | five rows, and five others every 2 s | 11 | 16 |
| `upserts` | names in a unique index | 11 | 16 |
| `scans` | ten rows, whose values decide which is written | 12 | 16 |
| `bids` | the ends of twenty ranges | 12 | 17 |

## The hot end of a range

Three more scripts make every request want the same end of a range: `tickets` inserts `max(id) + 1`, `jobs` takes the head of
a queue, and `rooms` the first free seat. At 1,800 a second all kept up. These are single runs of `bench/traffic/run 6300 4`, in
commits a second, with the lab and pgbench on 7 cores of a busy machine.

| | commit | `tickets` | `jobs` | `rooms` |
| --- | --- | --- | --- | --- |
| each rerun merges its span with all that was written since its snapshot | 17049ba | 6 | 878 | 4,150 |
| reruns share a [window](../internal/adjudicator/rangecache.go) that each write keeps up to date | 21354f8 | 132 | 704 | 5,623 |
| a store scans with one iterator, and remembers runs of tombstones | bdc8973 | 287 | 6,341 | 4,523 |

We had blamed the adjudicator alone, whose work did grow with the square of the rate. But the profile after the windows showed
the stores: a queue's reader walked over every row ever taken, and a scan across buckets opened 256 iterators. `tickets` now
holds 3,000 a second on those cores, and not 6,300: an ordered scan across buckets still seeks in each, which takes about 1.7 ms
of CPU over a site. That is the price of hashing the first column. `rooms` reads every taken seat, as it would anywhere without an index.

A transaction that scans over 512 rows cannot bring them along, and took turns: of 100 that each read 1,000 rows and wrote one, 20 got 53000
after 7 s. Sending more rows would tax every such request, conflict or not. So it sends none, and a rerun fetches up to 4,096 into a
window. All 100 then took 0.2 s at most (6f9d715).

## What we guessed wrong

Two of these failed at first, in ways that `peak` cannot show. Their figures are from a busy machine, with 12,000 offered, at `a3f3b25`.

- **A request brings along all that its rerun will read.** Not if the hot value keys a new row. Each rerun then asked a store
  whether its keys were free, and kept the counter meanwhile: 3,867 commits a second over four counters. Since `cd10046` the
  adjudicator remembers [empty spans](../internal/adjudicator/negativecache.go), and it was 11,822. Keys that are scattered by the
  hot value, or rows that it names and that exist, still cost a fetch each.
- **A rerun costs microseconds.** Not if its text is new, and must be parsed and planned while all others wait: 2,152 a second.
  See [literals.md](literals.md).

The pipelines also seemed slow at first. That was pgbench, which stops all its clients while one prepares a statement.
