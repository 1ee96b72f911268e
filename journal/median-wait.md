# Where the median wait goes

## The problem

On [separate machines](runs/machines.md) the median was 26 to 38 ms above the floor, which leaves no room for a p99 within 40. The lab showed 26 to 27.

## What each step gains

The branch `trials/hops` times each hop, and changes its settings every two seconds within one run (`bench/hop-series` there, at `92a586e8`).
So all settings meet the same host and the same data. Each figure is the median of about three seconds of `peak`, with 2 million cards on a quiet machine of 32 cores.
Each cell has µs a commit, and then east's p50 and p99 in ms above the floor. So few seconds give a p50 within about 2 ms, and only a rough p99.

| setting | 100,000, three threads a node | the same, with no room for calls | 140,000 | 50,000 |
| --- | --- | --- | --- | --- |
| groups of two entries, rounds of 4 ms | 113: 26, 75 | 147: 26, 52 | 109: 27, 44 | 143: 18, 28 |
| no groups | 140: 22, 47 | 153: 23, 39 | 117: 21, 32 | 166: 15, 21 |
| and rounds of 2 ms | 131: 18, 42 | 173: 21, 38 | 122: 23, 51 | 168: 13, 20 |
| **or of 1 ms** | 143: 18, 29 | 167: 19, 56 | 122: 21, 47 | 170: 12, 19 |
| or no rounds | 156: 16, 26 | 187: 21, 45 | 142: 31, 65 | 219: 11, 17 |
| rounds of 1 ms, and entries and questions of freshness every 2 ms | 153: 18, 58 | 179: 18, 44 | 139: 25, 66 | 226: 12, 19 |
| rounds of 1 ms, and entries leave home before its watermarks are synced | 150: 16, 29 | 179: 17, 43 | 122: 19, 29 | 185: 12, 20 |
| rounds of 1 ms, and cores leave the reactor from turns of 100 µs | 132: 18, 36 | 171: 20, 41 | 121: 21, 30 | 176: 12, 19 |
