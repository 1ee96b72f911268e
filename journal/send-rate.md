# How fast may a stream of datagrams send?

## The problem

[Datagrams](lossy-links.md) need a congestion control of our own. A stream must not slow down at 20% of noise, and must at 20% of overflow. Waits below are p99 in ms.

## The options

| a stream that meets loss | |
| --- | --- |
| **tries** (`a37fe8a`): it cuts its rate, and if three cuts do not help, takes the loss for noise | three streams on one link without a buffer make each other's cuts look futile. In simulated time, a quarter of the seeds wasted 35 to 95% of what they sent. Three patches (`52d49fb`) moved the failure about. And on real machines the trial itself cost east three bad seconds, with waits of 1.3 s |
| **does not try** (`f430eea`): up to 30% is noise, unless the link has lately been full by its queue, or by more loss than that | chosen. It wastes about 15% behind a policer |

## A site's streams act together

Nodes tell their site that the link is full (`0480af0`, `f1acf4d`). Before that, dozens of streams each found out alone. With east capped at a quarter of its need, nine nodes offered up to three times the link, pings were lost for seconds,
and the deaf site sealed the log for all. Streams that had been idle opened wide in turn, silence made others send everything again by TCP, probes filled what was
left, and pings waited for their own rate.

**Copies** give way at 10 ms of queue, and commits at 75. That is enough in one queue. But the machines' link shares its rate equally among busy senders,
so the copy saw no queue while the log starved. With east capped at 1.5 times its need during a repair:

| | east's p99 |
| --- | --- |
| nodes tell their site when commits queue, and copies then halve (`4a150dc`) | 2,818: the copy tried the limit again every ten seconds. That run's machines were noisy too |
| a copy that has slowed commits keeps to half for three minutes (`296ef28`) | 301: the first overshoot alone took 2 s |
| beside heavy commits, it adds only 3% a second to the link's load (`d03fba8`) | 178 |

So a repair beside heavy commits takes most of a minute to reach its full 10 MB a second, even on a wide link.

## A longer path is no queue

At `0cffcf7` a jump of the round trip by over 75 ms was taken for a queue, as when a machine turns 60 ms slow each way. The stream cut its rate four
rounds in a row before it gave up, and told its site that the link was full. With 2 s added, a round takes 4 s.

A queue cannot come at once. Packets keep arriving while it builds, so it adds no more to one acknowledgement than the time since the last. So a stream now
remembers the largest such jump. If that is over 30 ms and a third of the seeming queue, and nothing more is lost, it waits for two rounds that agree, and takes that for the path.

| rule | what failed |
| --- | --- |
| a round that is 20 ms slower than the last, and then one that is level | the stream's own parity stops at 75 ms, which levels a real queue. It took a queue for the path 20 times in a minute |
| the jump between acknowledgements, if it is in this round or the last | streams that had turned to TCP missed their one chance. With 450 ms added in a lab, 38 streams were narrow; after 2 s, 49 |
| **the jump, until the queue has gone or outgrown it** (`4af0d87`) | none was narrow in the same run, and east was at its full rate in the second after the healing |

Two more rules shorten the aftermath. A narrow link that is nearly full is eased off by a sixteenth each round, so that a path which grew meanwhile
is found out. It held a stream at its least rate for 40 s. And a stream that delivers twice what it did when the link was full, with no queue, grows by half each round and not by an eighth.
In simulated time, a stream that needs 2.7 MB a second after a cap of 100 kB was still 3.5 s behind after 5 s without that, and is level with it.

## What we guessed wrong

- That a simulation of four streams would show how a site behaves. It showed none of the above.
- That one late answer was enough to call a link full. A stalled machine then slowed its whole site. The queue must now last for a round.
- That parity could follow a three-second mean of the loss. After a sudden 20% east was not held for 7 s. It now jumps (`de32c50`), and one second is bad.
- That the three-minute limit should hold a node's log stream too, while it caught up. In one run of three east then did not recover in time after a cap, which we put down to that (`1b2701d`).
- That every acknowledgement times the link. An acknowledgement that waited out a minute's pause of its process left an idle stream to wait 35 s for its next lost segment.

## What is left

- A stream of pings on a full link can take the queue for its path, until that drains. It sends too little for this to matter.
- A link with room for nearly all of the parity is never called narrow. Parity then comes and goes, and the queue stays near 100 ms.
- Above 3% of loss a copy slows to 128 KiB a second, since it cannot tell noise from a policer, and must give way.
- A stream that has been idle opens at 16 MB a second. Its first burst on a link of a few Mbit/s loses pings for some hundreds of milliseconds.
- The tests of the rate keep their limits with their own seed, and did with nine of nine at `7bd4779`. At the commits before, a third of the seeds went over one.
