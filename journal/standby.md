# A standby adjudicator

## The problem

At 4d04225 the silence of the adjudicator's machine cost 1.5 to 2.7 s at peak. Pings took 550 ms to give it up. The seal, the election and the
decision each took a round trip. Then gateways waited for the cut, and ran every pending request again.

## The steps

| step | what it takes out |
| --- | --- |
| beats every 10 ms to the other two voters at home, which must both miss them (45bf1e5) | 480 ms of detection |
| those two are enough to seal, and the standby leads the council from the start of each revision | two round trips. One is left, in which the council decides and the log's end reaches a second site |
| the successor begins with the end of the old log, so requests are carried over as they are (13a09f7) | the wait for the cut, and a second execution |
| gateways send their pending requests ahead to the standby when the log falls silent (13a09f7) | half a round trip for the news, and half for the requests |

In a lab of twelve at 8,000 a second, the new epoch begins 150 to 165 ms after the kill. With all four steps, the longest write at west took
273 to 293 ms, and its longest read up to 345. The loss of all of home took 966 to 996 ms. [journal/runs/faults.md](runs/faults.md) has later figures.

The other way to the same figure is to let the standby decide before the council has. We did not build it: that makes two writers in one epoch, on which every other rule rests.

## A request in two places

A copy that was sent ahead may commit after its gateway has been told something else by the old adjudicator. So a copy counts only in the very next
epoch, and only if the cut is within 90 ms of where the log fell silent ([at first 60](bugs/planned-move-outruns-requests-sent-ahead.md)). A verdict is held back until the frontier has passed that, or the epoch is known.
The successor finds in the log's tail which requests have committed, and refuses those that are older than its tail. Each of these has a planted bug and a script.

## False alarms

70 ms of silence is common on busy cores. A false alarm costs one hand-off and no promise, but the next adjudicator is as busy. So the voters wait for twice the
longest gap that has lately proved harmless, up to 350 ms, and count only time in which they were running themselves. On a machine that is short of processors a real
loss therefore costs up to 280 ms more.

## What we guessed wrong

- That the links to the standby would be ready. They were opened on first use, and a handshake is two round trips. They now open with the first ping.
- That pings and beats could be acted on separately. For 250 ms after a takeover pings still had the dead adjudicator alive, and a revision made it a voter again.
- That the adjudicator should go back as soon as any node of the best site is well. It then moved twice, and one client sat out both pauses: 439 to 481 ms.
