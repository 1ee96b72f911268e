# Overload: what should the door go by?

Each node posts the share of requests that it has the time for. A gateway admits the least share among the nodes that it
needs, and refuses the rest with 53000. The question is how a node knows. [A later entry](admission.md) tells how the valve and the door
became package `admission`.

## What did not work

The first two were tried on a busy machine, with the servers on 6 cores.

- **The length of one queue.** The first door shut when one queue stood above 15 ms. With 40,000 a second offered, waits
  grew to 700 ms and it refused nothing. When processors are short, a request waits a few milliseconds at each of a dozen hops.
- **A share that only rises and falls with the wait.** A change comes back a third of a second later, so with 70,000 offered, commits swung
  between 11,800 and 34,900 a second. With a part that acts at once, they settled between 24,300 and 30,800.
- **A target of 90 ms, approached slowly** (`a3f3b25`). On 12 cores with 130,000 offered it refused too little, and 2 s of
  requests queued in the generator.
- **A target of 45 or 60 ms.** With 140,000 offered, commits fell to between 10,000 and 44,000 a second, against about 70,000 with
  70 ms (one run each, and the host was busier in the bad ones). A refusal still costs a read and a write, so a flood
  of them keeps waits long however little is admitted. The share then stopped at a fifth.
- **Refusing near capacity.** On real machines at `79d9dd6`, refusals cost a quarter of the throughput. With clients that
  try again, at 150,000 a second, a backlog that would have drained grew for ever.
- **A share as the valve's state** (until `f0f1ea7`). Its worst seconds were about a fifth of what was offered, which was the
  least share: it had wound down to that.
- **Bearing mild strain for 14 s, or taking any gap of 50 ms for a pause** (`f0f1ea7`, `e6b4870`). With all 19,000 connections busy, a request
  waits only about 80 ms more than its floor, and the rest of the queue is at the client. Nothing was refused for 12 to 35 s.
- **Holding every refusal back** for 20 or 30 ms (until `7af5bb2`). It costs a second wake-up, and keeps a connection
  from the client. With 140,000 offered, the worst second had 37,000 commits, against 60,000 without (one run each, on different hosts).

## The choice

The valve goes by how much longer than their floor a node's own clients wait, and aims at 80 ms, or at 55
when most connections are busy. It blames the load only as far as work also waits for a processor, and never under 1,000 requests a
second, so a slow link or a starved machine is not refused. It bears twice its target for 0.7 s, anything less for 2.8 s, and a
backlog for 14 times the pause that made it, up to 25 s.

It then admits **a rate**: what the node has been serving, give or take 12%. The share is that over what is offered. So it cannot
wind down quickly, and more requests change the share and not the load. Sites that are short of time refuse alike, since each
stores what all commit.

A refusal still costs a read and a write, which we estimate at a fifth to a quarter of a commit. So the door remembers
digests of what it has refused, and holds a second refusal back for 500 ms; and while clients retry, the valve bears longer waits.
Before the latter, a backlog of 4 s stood for the rest of a run at 65,000 a second. With it, one of 2 s drained in 5 s at 60,000, on a faster host.
That is one run each, and retries after a real fail-over were not measured again.

## A backlog that outlasts its excuse

Those rules still had the collapse of [full-size.md](full-size.md) in them. We added to the valve's tests a model of clients that try
again, at nine tenths of the capacity, with a refusal costing a quarter of a request. After a pause of 10 s, on 6,000 connections, a
backlog of 90,000 had grown to 188,000 two minutes later. Now, if the strain has lasted ever since a pause and those who are refused come back,
the backlog is excused for another 25 s. It then drains within 1.25 times the time that it would with no door. Since 9a31090 that
happens four times at most, or a lasting overload which began with a pause would never be refused. The price is that such an
overload, from clients that try again, mostly waits for its first two minutes. Only the model has shown either.

The model's feedback is late by 150 ms, or by 300 ms in either of two ways. Mild strain with no pause before it is still borne for only 2.8 s.

## The worst second

With 160,000 a second offered, the worst seconds came while the generator's backlog was being refused, at up to 195,000 a second, and
after it, as the valve went on cutting for waits that the refusals caused. It bore longer waits only once it served under 75% of its best, which is the target itself. It now begins
at 88%, and more steeply (`ea298d2`). In turn on one machine, for 28 s each, the worst second had 42, 40 and 63 thousand commits before,
and 60, 60 and 66 after. The host was very busy in the run with 40. On another busy host, the old rule had wound down to 31 and 39 thousand.

A profile of such a run has 28% of the CPU in the clients' two system calls, which a refusal needs too.

## Measured

[The benchmarks](runs/lab.md#targets) have the runs with these rules, whose worst seconds were 74 to 76% of the held load.

`bench/targets confined overload` at `3fefd4c`, on two machines:

| held | offered | commits a second | in the worst second | shares, of 45/35/20% | most memory | on target again |
| --- | --- | --- | --- | --- | --- | --- |
| 80,000, and no more was tried | 140,000 | 86,842 | 55,092 | 44.4/34.4/21.2 | 1,029 MiB | after 1 s |
| 70,000, and not 80,000 | 140,000 | 77,245 | 53,254 | 44.1/34.5/21.4 | 1,000 MiB | after 1 s |

The second is the run that the target asks for, and its worst second is 76% of the held load. In the first it is 69%. East's
median wait was 1.5 and 2.4 s, nearly all of it in the generator, whose connections are too few to have all its requests refused in time.

## Measured before

On 12 cores of the [benchmarks' machine](../bench/README.md), `peak` was held at 55,000 a second, at 70,000 in one run
of two, and not at 85,000. So we offered 140,000:

```
bench/run --cards 1000000 --cores 12 --rate 20000 --surge 140000 --surge-for 60s --duration 68s --connections 19000 --drop-refused
```

| commit | commits a second | in the worst second | shares, of 45/35/20% | most memory | on target again |
| --- | --- | --- | --- | --- | --- |
| `c9a1485` | 66,816 | 26,450 | 44.9/34.8/20.3 | 930 MiB | not measured |
| `fac0a9d` | 73,826 | 28,116 | 44.7/34.3/21.0 | 966 MiB | not measured |
| `81502e1`, for 75 s | 57,370 | 23,713 | 44.5/34.7/20.7 | 892 MiB | after 2 s |

The target is 52,500, which each mean meets and no worst second does. Recovery is the last second with a failure, or with
east's p99 over its target; a mistake in `bench/line` lost it for the first two runs. At `fac0a9d` the median wait at east was 4 s: the
generator's 19,000 connections were all busy, and the door cannot see a queue that is at the client.
