# Simple reads as calls, with no answer in the log

## The problem

A tenth of `peak` is reads by key. Once [their answers had to leave the log](answers.md), sessions made them, at about 150 µs each.

| option | |
| --- | --- |
| the clients' loop runs them in batches, on its own site's stores | It grows with the nodes. But a store that is read must index its newest writes, and the stores' part of a read was already more than the 30 µs that all of it should take. Not built |
| **the adjudicator answers, straight to the gateway** | It has the rows and the flat programs already, and the stores are left alone. It needs format 12, and a bounded share of the deciding thread |

## How it works

- A read is run and stamped like any call, in rounds too. Only where a commit would be encoded is it told apart, and its answer held ([adjudicator/reads.go](../internal/adjudicator/reads.go)).
- When the entry closes, each gateway gets its answers in one packet, with that entry's timestamp. They could not be shown any sooner.
- The gateway shows them once its frontier has reached that, unless the epoch was cut below it ([txn/reads.go](../internal/txn/reads.go)). That is the proof of a fresh snapshot, by the same code.
  Till then a read is pending like any call, and so goes on to a successor.
- **A read that the adjudicator gives up gets an empty answer, and no verdict.** So its session has a fresh snapshot, and a read that fails or is large still takes one round trip.
  If over one in 32 ends so, its template stays at the gateway for 10 s.

| bound | |
| --- | --- |
| an answer | 1 KiB, by its true size |
| the deciding thread | a fifth by counted work, which is about 130,000 reads by key a second, in equal parts for the gateways. Sessions make the rest |
| that, while most calls miss | a twentieth, or about 12,000 |
| bytes between sites | about 6 MB a second by the gateways' estimates, and 8 MiB by the adjudicator's count |

## What it gains

`peak` at 12,000 a second, with nine nodes and the generator on four cores of a very busy machine, three runs of each in turn. These are µs a commit, so a read takes ten times as much.

| | reads in sessions | as calls |
| --- | --- | --- |
| connections' goroutines | 14.5, 15.2, 15.3 | 1.7, 1.6, 1.6 |
| other reads of the stores | 4.2, 4.1, 4.2 | 3.4, 3.6, 2.9 |
| holding, sending and showing answers | | 1.4, 1.1, 1.2 |
| all, of which most is paid for each entry at this rate | 255, 246, 257 | 246, 247, 250 |
| east's median above the floor, ms | 37, 58, 45 | 24, 29, 38 |

With reads alone, from 1,800 clients, the nodes took 216 µs a read before and 154 after, in one run each at 12,000 and 15,000 a second. Of the 154, the clients' sockets took 21, the loop 7, the adjudicator 3.5 and the gateway 2.5.
**So one more read costs about 34 µs**, beside its part of a packet. The rest does not grow with the reads: it is entries, messages and the lab.

**There is no figure at full size.** All six runs on the machine of 32 cores passed their time limit, on a host that was starved.

## What it costs

- The deciding thread runs a tenth more calls. It also sends up to one packet for each gateway and entry, or 2,250 a second, which we estimate at 2% of it.
- The bytes of answers cross the links, once each.

## Wrong guesses

- That a verdict would do for a read that fails. It took a second round trip, for the snapshot.
- That the stores would have nothing left to read. Spot checks, and the comparison of copies, still read them.
