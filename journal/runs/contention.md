# Contention

`bench/contention SECONDS ROW`, in a lab of nine nodes, three runs each. These are its lines as printed, without the counts of 40001 and the CPU unless they matter.
Waits are the p99 in ms at east, central and west, whose floors are 70, 70 and 110. No request failed, and every run passed its audit.

**At 7c52fc8, for 20 s, on [the benchmarks' machine](lab.md).** `peak` runs at 20,000 a second.

```
caps: spend 315.4 243.7 510.0; grant 88.6 88.1 137.2; caps 10013.9/s
caps: spend 313.3 242.7 505.9; grant 84.5 81.9 133.1; caps 10016.4/s
caps: spend 313.3 241.7 505.9; grant 84.0 83.5 133.1; caps 10045.5/s
caps+peak: spend 352.3 278.5 514.0; grant 97.3 99.8 137.2; requests 92.7 93.2 133.1; fleet 92.2 94.2 133.1; on target
caps+peak: spend 352.3 276.5 512.0; grant 94.2 93.7 137.2; requests 91.1 90.6 133.1; fleet 91.6 90.1 133.1; on target
caps+peak: spend 352.3 276.5 512.0; grant 94.2 93.2 135.2; requests 91.1 89.6 132.1; fleet 91.1 89.6 132.1; on target
storm+peak: requests 150.5 149.5 191.5; fleet 208.9 207.9 248.8; storm 11410.3/s; 1.00 attempts; 54 of 53000; held, but not on target
storm+peak: requests 149.5 149.5 191.5; fleet 207.9 207.9 250.9; storm 11394.5/s; 1.00 attempts; held, but not on target
storm+peak: requests 150.5 148.5 188.4; fleet 208.9 206.8 247.8; storm 11424.9/s; 1.00 attempts; held, but not on target
account+peak: payout 752.9 838.1 995.1; requests 90.6 88.6 130.6; hot-account 1.4/s; on target
account+peak: payout 336.0 276.1 568.2; requests 89.6 89.1 130.6; hot-account 0.7/s; on target
account+peak: payout 1113.4 1664.9 1431.4; requests 90.1 89.1 130.0; hot-account 1.0/s; on target
bulk+peak: payout 93.7 94.7 132.1; requests 89.6 89.1 129.5; bulk 98.2/s; on target
bulk+peak: payout 92.7 92.7 132.1; requests 89.1 87.6 130.0; bulk 99.7/s; on target
bulk+peak: payout 93.7 92.2 132.1; requests 90.1 87.0 129.5; bulk 95.8/s; on target
```

A fare on a card that `storm` has reserved waits for one turn, so there `peak` is held but not on target.

**At 7c52fc8, for 30 s, on 8 cores of a busy machine.** These are bound by round trips.

```
card: storm 2801.7 2815.9 2793.4; 11.2/s; 2.00 attempts; shares 32.8%,34.0%,33.1%
card: storm 2781.5 2792.6 2766.8; 11.2/s; 2.00 attempts; shares 33.1%,33.7%,33.1%
card: storm 2752.5 2763.9 2766.4; 11.1/s; 2.00 attempts; shares 33.1%,33.4%,33.4%
card-for-update: storm 2791.7 2789.2 2768.9; 11.2/s; 1.00 attempts; shares 33.6%,33.6%,32.7%
card-for-update: storm 2751.9 2749.1 2743.7; 11.3/s; 1.00 attempts; shares 32.9%,34.4%,32.6%
card-for-update: storm 2730.7 2718.2 2719.7; 11.3/s; 1.00 attempts; shares 33.4%,33.4%,33.1%
queue: job 181.2 188.4 278.5; 162.4/s; 5703 jobs were done, and ran 5703 times
queue: job 182.3 185.3 266.2; 162.1/s; 5670 jobs were done, and ran 5670 times
queue: job 185.3 186.4 272.4; 164.2/s; 5748 jobs were done, and ran 5748 times
```

**4d04225 and 5fde2bb in turn, for 20 s, on the benchmarks' machine.**

```
4d04225 storm: 1097.7 1028.1 1212.4;  8619.0/s    peak: 92.2 90.1 130.0; 169 us a commit; on target
5fde2bb storm:  593.9  598.0  675.8; 10173.0/s    peak: 92.7 91.6 131.1; 204 us a commit; on target
4d04225 storm: 1081.3 1011.7 1228.8;  8626.5/s    peak: 90.1 89.6 129.0; 161 us a commit; on target
5fde2bb storm:  589.8  593.9  675.8; 10152.0/s    peak: 92.7 92.2 132.1; 207 us a commit; on target
4d04225 storm: 1056.8 1003.5 1171.5;  8664.1/s    peak: 90.6 89.6 128.5; 162 us a commit; on target
5fde2bb storm:  581.6  589.8  675.8; 10196.7/s    peak: 92.7 91.1 130.6; 204 us a commit; on target
```

`peak` at 50,000 is worse: it takes a quarter more CPU, and its p99 is up to 3 ms longer. Much else changed between those commits, and we have not divided that up.
Across the wait queue's own commit, 5908aff, `BenchmarkAdjudicatorsMachine` gave 2.3 to 2.8 µs a decision before, and 2.3 to 3.0 after.
