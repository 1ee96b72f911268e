# Over links that lose packets

`peak` at 50,000 a second for three minutes, on separate machines, with 1,500-byte packets and security on. Waits are in ms, as east / central / west, and the
targets for p99 are 110 / 110 / 150. [The journal](../lossy-links.md) tells what these runs changed.

| all three links, each way | aim | the last run | |
| --- | --- | --- | --- |
| no loss | on target, with at most 10% more CPU than `4d04225` | 108 / 97 / 126; 96 µs against 95 on the same machines | met |
| 0.01% | on target | 97 / 95 / 129 | met |
| 0.1% | on target | 93 / 94 / 128 | met |
| 1% | held, within 60 ms of the floor | 96 / 97 / 130 | met |
| 0.1%, 10 ms of jitter, 1% reordered and 1% duplicated | held | 202 / 129 / 137, while east lost 1.6 cores to its neighbours | met |
| 20% between east and central alone, for 100 s | held in 3 s; on target within 10 s of healing; no flapping | 101 / 104 / 135 over the whole run. One second was not held, at 367. No route or epoch changed | met, but for single seconds |
| east's links capped at 1.5 times its need, while a node there is repaired | held | 178 / 121 / 134. The repair took 76 s | met |
| PostgreSQL at 0.1%, at 200 a second | | 259 / 179 / 299, against 234 / 160 / 274 with no loss | held |

**The code changed between these runs, and so did the machines.** Only no loss, 0.1% and 1% were run on `7bd4779`, and nothing later has run on separate machines. Four earlier runs with
no loss and one at 0.1% were held but not on target, as was one of two of `4d04225`. In all but `none-d`, whose east stalled for two seconds, they missed in p99, and the worst had the most time stolen.
In most runs, with loss or without, some single seconds miss the target, as they do after the healing above.

## Every run

Three servers of 8 cores, one at each site, and a generator of 4 cores beside each; two such deployments ran at once. The machines are those of [machines.md](machines.md#the-machines),
with their tunnels. We replaced four that lost much time to their neighbours. There were 6 million cards and 12,000 to 16,000 connections, clocks were as they came, and `net.core.rmem_max` was 212,992.
Each run passed its audit. *Bytes* are those between sites for one commit, with headers. *Stolen* is the most cores that one server lost to its neighbours; west lost 1.7 and 1.6 in `none-a` and `none-old-a`.

```
tidewater node --cluster cluster.toml --name east-1 --data data --certs certs --password-file password    # on each server
tidewater workload run --url "$URLS" --metrics "$METRICS" --rate 50000 --connections 16000 --warmup 10s --duration 180s \
    --seed "$START" --start-at "$START" --stay --site east --record east.record                           # on each generator
tidewater workload audit --url "$URLS" --json *.record
```

A run's name begins with its loss.

| run | commit | seconds | p50 | p99 | µs of CPU | bytes | stolen | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [none-old-a](../../bench/data/links/none-old-a.json) | 4d04225 | 180 | 84 / 82 / 133 | 131 / 144 / 211 | 110 | – | – | held |
| [none-old-b](../../bench/data/links/none-old-b.json) | 4d04225 | 180 | 81 / 80 / 118 | 106 / 91 / 125 | 95 | 224 | 0.09 | on target |
| [none-old-short](../../bench/data/links/none-old-short.json) | 4d04225 | 60 | 81 / 80 / 119 | 93 / 91 / 129 | 101 | – | – | on target |
| [none-short](../../bench/data/links/none-short.json) | a37fe8a | 60 | 80 / 79 / 118 | 92 / 87 / 125 | 90 | – | – | on target |
| [none-a](../../bench/data/links/none-a.json) | 4a150dc | 180 | 84 / 82 / 130 | 122 / 113 / 195 | 115 | – | – | held |
| [none-b](../../bench/data/links/none-b.json) | d03fba8 | 180 | 82 / 82 / 120 | 108 / 111 / 148 | 108 | 236 | 0.4 | held |
| [none-c](../../bench/data/links/none-c.json) | d03fba8 | 180 | 83 / 82 / 121 | 113 / 119 / 146 | 107 | 236 | 0.57 | held |
| [none-d](../../bench/data/links/none-d.json) | f1acf4d | 180 | 80 / 80 / 119 | 104 / 94 / 128 | 98 | 237 | 0.16 | held |
| [none-e](../../bench/data/links/none-e.json) | 7bd4779 | 180 | 81 / 80 / 119 | 104 / 96 / 128 | 104 | 237 | 0.09 | on target |
| [none-f](../../bench/data/links/none-f.json) | 7bd4779 | 180 | 80 / 79 / 119 | 108 / 97 / 126 | 96 | 237 | 0.13 | on target |
| [0.01](../../bench/data/links/0.01.json) | d03fba8 | 180 | 80 / 80 / 119 | 97 / 95 / 129 | 104 | 240 | 0.09 | on target |
| [0.1-a](../../bench/data/links/0.1-a.json) | d03fba8 | 180 | 81 / 81 / 120 | 113 / 106 / 135 | 108 | 256 | 0.16 | held |
| [0.1-b](../../bench/data/links/0.1-b.json) | f1acf4d | 180 | 80 / 79 / 118 | 99 / 94 / 134 | 100 | 257 | 0.06 | on target |
| [0.1-c](../../bench/data/links/0.1-c.json) | 7bd4779 | 180 | 80 / 80 / 119 | 93 / 94 / 128 | 98 | 256 | 0.13 | on target |
| [1-a](../../bench/data/links/1-a.json) | 0480af0 | 180 | 82 / 80 / 119 | 124 / 108 / 128 | 107 | 286 | 0.19 | held |
| [1-b](../../bench/data/links/1-b.json) | 7bd4779 | 180 | 80 / 80 / 119 | 96 / 97 / 130 | 97 | 286 | 0.05 | on target |
| [mixed](../../bench/data/links/mixed.json) | 0480af0 | 180 | 106 / 96 / 128 | 202 / 129 / 137 | 115 | 252 | 1.56 | held |
| [20](../../bench/data/links/20.json) | 0480af0 | 180 | 83 / 82 / 119 | 101 / 104 / 135 | 100 | 321 | 0.19 | on target |

**The repair** had two servers each at east and central. Commits needed 28 Mbit/s, and the cap was 42 or 43. After 15 s one east node was killed and started on an empty
disk, with `history_mib = 64`, so that it had to copy its rows from another site.

| run | commit | seconds | p50 | p99 | µs of CPU | bytes | stolen | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [repair-a](../../bench/data/links/repair-a.json) | 4a150dc | 100 | 110 / 95 / 123 | 2,818 / 569 / 844 | 156 | – | 0.69 | not held |
| [repair-b](../../bench/data/links/repair-b.json) | 296ef28 | 180 | 95 / 86 / 121 | 301 / 121 / 142 | 153 | – | 0.24 | not held |
| [repair-c](../../bench/data/links/repair-c.json) | d03fba8 | 180 | 92 / 85 / 120 | 178 / 121 / 134 | 150 | – | 0.26 | held |

**PostgreSQL 15**, started by [`bench/postgres`](../../bench/postgres), with a million cards and no TLS. `peak` at 200 a second is the most that it [holds](machines.md#beside-postgresql-15). The last row is `uniform` at
5,000, which missed by a backlog from its warm-up; we did not run that without loss on these machines.

| run | commit | seconds | p50 | p99 | µs of CPU | bytes | stolen | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [postgres-none](../../bench/data/links/postgres-none.json) | – | 150 | 142 / 74 / 182 | 234 / 160 / 274 | 1590 | – | 0.17 | held |
| [postgres-0.1](../../bench/data/links/postgres-0.1.json) | – | 180 | 142 / 75 / 183 | 259 / 179 / 299 | 1684 | – | 0.3 | held |
| [postgres-uniform-0.1](../../bench/data/links/postgres-uniform-0.1.json) | – | 40 | 150 / 80 / 189 | 487 / 192 / 307 | 586 | – | 0.07 | not held |

**TCP at its best**, by congestion control, connections and loss, with two copies of everything. `20` is on one link, for 23 s.

| run | commit | seconds | p50 | p99 | µs of CPU | bytes | stolen | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [tcp-cubic-8-none](../../bench/data/links/tcp-cubic-8-none.json) | 22e3921 | 50 | 79 / 79 / 119 | 88 / 86 / 135 | 96 | – | – | on target |
| [tcp-bbr-8-0.1](../../bench/data/links/tcp-bbr-8-0.1.json) | 22e3921 | 50 | 81 / 80 / 120 | 127 / 118 / 214 | 101 | – | – | held |
| [tcp-cubic-32-0.1](../../bench/data/links/tcp-cubic-32-0.1.json) | 22e3921 | 70 | 84 / 81 / 120 | 157 / 120 / 181 | 110 | – | – | held |
| [tcp-bbr-8-1](../../bench/data/links/tcp-bbr-8-1.json) | 22e3921 | 50 | 154 / 137 / 213 | 242 / 214 / 332 | 119 | – | – | not held |
| [tcp-bbr-8-20](../../bench/data/links/tcp-bbr-8-20.json) | 22e3921 | 50 | 2,621 / 121 / 122 | 3,736 / 190 / 224 | 103 | – | – | not held |

**Earlier datagrams.** In the `20` runs the loss lasted about 25 s, or came twice.

| run | commit | seconds | p50 | p99 | µs of CPU | bytes | stolen | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [early-none](../../bench/data/links/early-none.json) | a37fe8a | 50 | 80 / 79 / 118 | 96 / 90 / 124 | 94 | – | – | on target |
| [early-0.1](../../bench/data/links/early-0.1.json) | a37fe8a | 50 | 80 / 79 / 118 | 99 / 92 / 124 | 101 | – | – | on target |
| [early-1](../../bench/data/links/early-1.json) | a37fe8a | 50 | 82 / 80 / 119 | 104 / 95 / 128 | 110 | – | – | on target |
| [early-20-a](../../bench/data/links/early-20-a.json) | a37fe8a | 50 | 84 / 82 / 118 | 1,122 / 120 / 126 | 102 | – | – | not held |
| [early-mixed](../../bench/data/links/early-mixed.json) | 5c368be | 50 | 90 / 89 / 128 | 107 / 103 / 139 | 102 | 266 | 0.02 | on target |
| [early-1-b](../../bench/data/links/early-1-b.json) | 5c368be | 50 | 82 / 81 / 120 | 108 / 107 / 142 | 116 | 301 | 0.24 | on target |
| [early-20-b](../../bench/data/links/early-20-b.json) | 5c368be | 50 | 86 / 84 / 119 | 696 / 123 / 132 | 111 | 330 | 0.26 | not held |
| [early-20-c](../../bench/data/links/early-20-c.json) | de32c50 | 70 | 85 / 84 / 120 | 156 / 117 / 132 | 118 | 340 | 0.19 | held |

**Without a result.** Cubic's 8 × 2 fell seconds behind at 0.1%, and stopped at 1%; we did not audit it. A first repair replayed its own site's log, and so crossed no link. Two runs began
before their data was loaded, and we stopped one to change the code.

## A slow site, in the lab

`bench/targets slow`, whose aim is a p99 of 150 ms at central and west.

| commit | machine | east delayed by 2 s | east capped at 5 Mbit/s |
| --- | --- | --- | --- |
| `d03fba8` | 32 quiet cores | 137 and 136; 130 and 131; 128 and 130 | **242 and 202**; 137 and 131, but **31% of all requests failed**; 128 and 130 |
| `ad244da` | 8 cores of a busy one | 139 and 140 | 145 and 144; 136 and 138 |

## What is missed

With the adjudicator's own site capped at 1 Mbit/s, its role stays there. The other sites then pause for 8 to 14 s, and `tidewater check` fails when it draws that fault.

## A slow site, once more

`bench/targets slow` ran three times at `a387ba4` on 32 cores. Central and west must keep a p99 within 150 ms. Every audit passed.

| east's links | p99 at central / west, in each run | |
| --- | --- | --- |
| delayed by 2 s | **408 / 309**, 129 / 131, 127 / 130 | missed once, in the run with the busiest host |
| capped at 5 Mbit/s | 130 / 133, 133 / 140, 128 / 130 | met |
