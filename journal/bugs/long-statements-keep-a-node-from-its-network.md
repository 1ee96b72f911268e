# Long statements that made garbage kept a node from reading its network

- **Kind:** promise
- **State:** mended
- **Test:** `TestInputIsReadWhileSlotsHaveAllProcessors` in `internal/base/governor`
- **Found by:** `tidewater check --hostile`, on quiet cores

**How it showed.** On 22 cores (seed 676927633), east-3 and west-3 failed `/readyz` as slow for about a second, under the attack `grants`. No p99 failed. That run's logs are gone, so the cause was found by experiment, and not traced in it.

**Cause.** Slots take three quarters of the processors, and the collector takes the last quarter while it marks. Go reads the network when a processor has nothing to run, and otherwise only every 10 ms.
A holder that yields can run again at once, and one that hands its slot on starts its successor ahead of all other goroutines. So each message waited. A store is found slow at an average of 4 ms.
The statement of `grants` keeps the collector busy: it made its list of 901 grantees anew for each of 811,801 pairs of a role and a schema.

**Fix.** A holder yields at every turn, also after a hand-over. While no processor is idle, one holder in each millisecond waits for Go's poller, through a pipe, which wakes all others that have input.
And `ALTER DEFAULT PRIVILEGES` makes its list once.

One process with four processors ran 20 tasks beside a live heap of 200 MB, and answered another's datagrams. These are three runs of each version, in turn, on a machine with three times as much work as cores:

| the tasks | mean round trip, before | now | p90, before | now |
| --- | --- | --- | --- | --- |
| make no garbage | 1.6, 1.6, 2.0 ms | 1.2, 1.5, 1.0 | 4.0, 4.1, 5.5 | 4.0, 5.0, 2.9 |
| make garbage | 5.1, 5.9, 5.5 | 3.5, 3.0, 3.0 | 17, 19, 13 | 8.2, 7.2, 6.6 |

A first version went to the poller whenever all slots were taken. It then waited for the thread of an idle processor, and a lone task on two processors did 0 to 30% less.

**Cost.** Two file descriptors, and while long statements run, a look at the scheduler's counts in each millisecond.
