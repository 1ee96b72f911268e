# Noticing a lost or slow node

## The problem

One stall taught the [standby](standby.md) to wait for up to 350 ms, and that halved only each minute: in the simulator a fail-over 8 s after a stall cost 537 ms, and not 259. Home was watched by pings alone, and given up after about 430 ms.
A slow or stuttering node kept its roles for 1.3 to 1.75 s. And when all disks were slow, they were found so one after another, and the adjudicator ran ahead of that news.

## The rules

| what | rule | gain by itself, in the simulator |
| --- | --- | --- |
| the adjudicator | 30 ms of silence, plus three times the lateness that is expected, up to 120. A delay is expected for 6 s, or while it has come in 4 of the last 60 periods of 2 s | after a stall, 537 ms to 257. Otherwise nothing without [the offer](offered-cut.md) |
| a watcher that keeps stalling itself | waits for up to twice its own stalls, and 350 ms at most, since it would be no better a host | |
| home | each voter there sends a beat to those of the other sites every 40 ms. They give home up after 120 to 250 ms without any | 789 ms to 637 |
| a slow or stuttering node | each node counts the tenths of a second in which it did not run for 45 ms, or was 25 ms from all its neighbours. Five in ten make it a straggler, if half of its neighbours are calm | under a second. An adjudicator goes at its first gap, in about 110 ms |
| a slow disk | four slow probes 100 ms apart, or two that take half a second. The adjudicator leaves it only for a disk that has not been slow for 5 s, nor in doubt for half a second | under a second, and no move when all are slow |

The timeouts have [since been shortened](backlog.md).

The heir that `Epoch.Heirs` names is now chosen whatever its clients, unless another site is clearly better. It has the requests, and is warm.

We did not take ff22a13's judgement of stragglers from the stores' probes. A node's own count needs no message, and does not depend on how much work its role gives its store.
A node that is only short of processor time, with no gap of 45 ms, is still found by those probes, after more than a second.

On four shared cores, nine real nodes changed no role in 200 s beside other work that filled those cores, nor in 100 s without it. We have not run the ten minutes of row 8.

## What we guessed wrong

- That a large factor was free, since the timeout has a bound. With six times the lateness, a lab at 40,000 a second noticed a loss after 74 to 152 ms, where the old rule took 68 to 75.
  It also failed `TestStandbyDoesNotActOnItsOwnWord` for 8 of 50 seeds: one late beat took the timeout beyond the pings' period, so the standby never asked. No role moved. With three times, 200 seeds pass.
- That one threshold could say both who stalls and who is calm. In seed 2670 all machines were just at it, and one crossed it five times by chance. A calm node must now stay well under it.
- That the scripts had room for a change of timing. Two did not, and each showed a real wait. A candidate sat out 600 ms after a refusal from a site that had been cut off, and revoked locks waited for an idle log's next entry.
