# Admission control: whom to refuse, and by how few rules

[The first design](overload.md) knew one figure, a share, and refused every request alike. It counted a new order like a fare, and could not see a queue for rows. So TPC-C
offered beyond its best took the fares down with it, and an open loop of sysbench was never refused at all. It was also in two packages, had no named states, and ran on a
goroutine of its own, which the simulator never started.

[A window](window.md) has since replaced most of what follows. It became [one package](../internal/txn/admission/doc.go), which the gateway's core ticks (`cfa5c55`). [The guide](../docs/operate/overload.md) tells what it does. Runs marked *quiet* were on the
[benchmarks' machine](runs/overload.md); the others had three or nine nodes on four cores of a busy one. Most were made once.

## Whom to refuse

We know nothing of a transaction but its role and first statement, so those are its class. A label of the connection would be simpler, but all of a test's clients, and many
applications', share one role and give no name.

| rule | commit | what happened |
| --- | --- | --- |
| a max-min fair limit on each class's rate times its work squared | `cfa5c55` | Work is counted in rows, which put a new order at 4 to 5 fares when it then cost 30. *Quiet*: `peak` got 142,000 refusals beside TPC-C. It also bent the mix, to 8,591 new orders against 36,081 payments, which flatters the throughput |
| the same, times its growth squared | `f01a17b`, `fb0e626` | Fares were spared, but nine new orders in ten were refused and hardly a payment |
| culprits, who are refused alike, and bystanders | `4105975` | *Quiet*: 22,191 new orders and 22,119 payments, and `peak` held. But if nothing had grown, deliveries alone were the culprit, and refusing them was not enough, so fares were next |
| tiers of culprits | `0187adf` | Chosen. The price is that in an overload which was there from the start, the costliest class is nearly shut out before the next is touched |

Growth misled us four times. A baseline that was frozen during the first seconds of a run made `peak` the newcomer (`990307e`). A floor of 100 a second under it made
`peak`'s own small classes bystanders of its large one. Clients that retry a refusal made the class grow for being refused (`0187adf`). And a surge seemed to ebb once all its connections were waiting (`59016d1`).

## The first second

Bearing a burst for 0.7 s is right for a hiccup. But TPC-C's surge had then kept `peak` at a p99 of 500 ms for two seconds, which alone fails a run of 30.
Refusing at once would end a pgbench that merely starts. So a surge queues at the gateway, and gets a slow start (`8e363dd`).

The simulator showed what the lab's noise had hidden. The adjudicator's status comes half a second late, by when the rate had overshot twofold, and a fare waited 1.4 s.
The number of bystanders in flight says the same at once, by Little's law, and with it the longest wait was 244 ms (`c58624e`). It also showed that an adjudicator far behind looked like a stall, and so stopped all
refusing, and that a core whose turn outlasted a tick reported no delay.

Once it sheds, a node with bystanders first aimed at 48 ms beyond the floor. On saturated cores `peak`'s p99 was then 220 to 2,100 ms over it, in four runs. At 28 ms it was 210 to 470 in two, and TPC-C
committed no less. We took 28; the busy machine could not tell us more.

## A queue for rows

Delay alone cannot tell an overload from 30 clients on one card, who wait 3 s each and must not be refused. The difference is that a closed loop's queue cannot grow. So a client that sends again at
once keeps its right to queue, and only newcomers are refused. sysbench at three times its best then kept all of its throughput, and was normal 1 to 2 s afterwards.
We first counted an aborted try as served, so that admitting more raised the limit; the simulator had 32 waiting where 12 were meant.

## When refusals are the load

A refused interactive transaction still makes three round trips, against four. *Quiet*, on 8 cores, `caps` at three times its best of 17,800 committed 5,800 a second at `0187adf`, and `peak` was not held:
refusing took over half of the processors, and the controller answered by refusing more.

- **Refusing at `BEGIN`**, by the connection's last class, would cost one round trip. We did not build it. A client that ignores that error would run its statements one by one, outside any transaction.
- **Holding refusals back** until the clients run out of connections (`59016d1`) keeps the throughput and spares the bystanders. It leaves the backlog with those clients, who are
  not normal for long after the surge. We chose that, since a fare matters more. Where processors are the limit we see no way to have all three.

## When clients retry

After a burst, clients that retry kept three nodes on two cores at 20,000 to 27,000 commits a second, where they could do 34,000. The rest went into refusing the same requests again. Only the backlog of a stall was excused.
Now such clients queue in the node, as far as their pools let them, if there are no bystanders. With 17,000 a second and 50,000 for 3 s, twice each in turn on a busy machine:

| | the backlog was gone after | worst p99 above the floor | refusals |
| --- | --- | --- | --- |
| `b8d9b98c` | 14 s, 8 s | 10.6 s, 6.1 s | 269,000, 131,000 |
| with that rule | 4 s, 5 s | 2.6 s, 3.3 s | 24,000, 24,000 |

Our first try gained little, since a node found bystanders among `peak`'s own classes. We think that reads, whose refusals are not held back, swell more by retries than fares do. Only bystanders from before the refusals count now.

## Which rules the benchmark needs

*Quiet*, at `72f966e` or near it: `peak` offered 75,000 a second on 6 cores, three labs at a time. `bench/overload/without` builds the variants. The rounds differ more than most rules do, and the code
then had a fault that [cost a third](runs/overload.md#peak-alone) of the throughput, so this is weak evidence.

| round | without | commits a second | in the worst second | shares, of 45/35/20% | |
| --- | --- | --- | --- | --- | --- |
| 1 | nothing | 18,736 | 14,710 | 43.5/34.3/22.2 | |
| 2 | a lower target when most connections wait | 21,144 | 15,972 | 43.1/35.1/21.8 | removed |
| 2 | following a slump at once | 20,861 | 16,750 | 41.5/37.6/20.8 | removed |
| 2 | bearing longer waits below 88% of the best | 20,849 | **12,763** | 42.7/35.7/21.5 | kept |
| 3 | holding back a flood of refusals | **18,447** | **13,500** | 41.9/37.1/21.0 | kept |
| 3 | bearing longer waits while clients retry | 22,013 | 17,115 | 41.3/35.7/23.0 | removed |
| 3 | bearing mild pressure for 2.8 s | 20,731 | 16,373 | 40.2/37.0/22.8 | kept: see below |
| 4 | nothing | 25,224 | 19,097 | 42.9/34.8/22.3 | |
| 4 | sites refusing alike only by the square | 24,168 | 19,645 | 41.2/36.6/22.1 | kept: see below |
| 4 | those five that made no difference | 24,391 | 18,838 | **39.2**/37.3/23.6 | |

With all five gone the sites' shares were least fair, so the square stays. The patience for mild pressure is what lets a load near capacity be held, which this benchmark never offers; we did not measure that again.
Three rules went (`4c179cc`), with the one test that pinned two of them. On 12 cores the row then had 66,341 a second, against 52,165 just before, though other changes lay between.

The state of recovering is not for overload at all. The model of clients that retry after a stall still needs it, and passes with the limits that it had.
