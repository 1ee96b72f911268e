# A window and a line, in place of a controller

## The problem

[The controller](admission.md) admitted what a node had lately served, give or take 12%, and refused the rest. But a commit gets cheaper as batches grow, from 194 to 73 µs in one lab. So busy processors do not mean
a full cluster, and a cut made commits dearer, which confirmed the cut. At `54cd292a`:

- Each start of `peak` at 150,000 a second refused over 100,000 tries.
- Once it shed, a lab on four cores did two thirds of what those could.
- On nine machines of four cores, it committed 31,000 a second beside 119,000 refusals, for two minutes, with a quarter of the cores idle. A refusal that comes back cost as much there as a commit.

It had seven parts that adapt: three states and their rate, arrears, the peers' share, blame, a slow start, a class's queue, and held refusals.

## The options

| option | |
| --- | --- |
| a trial: one window for the clients' loop, of the best recent rate times the floor and 100 ms | 1.45 to 1.8 times the goodput, with calls kept open. But it has one line for all classes, sees no pool that is smaller than itself, and a slow disk would shrink it without end |
| a window for each class | not built. Each keeps some spare requests in the common queue, so the cheapest and most frequent class is squeezed first, and an application's mix is bent |
| one window, and a fair share of it for each class | not built. Fares are the largest user, and [that was tried](admission.md#whom-to-refuse) with rates |
| **two windows: an ordinary one, and a narrow one for culprits** | chosen. They differ in the queue that they bear, so the narrow one gives way at any bottleneck, with no word between them |

[The guide](../docs/overload.md) tells what it does. Blame and the limit of a class's own queue stay. The three states, their rate, the peers' share, the slow start and held refusals are gone.
A call that waits in line stays in the clients' loop, where the slow start gave it to a goroutine.

## Its own gain

These are of `8b35d58f` or just before, when refusals had no fixed ration. Nine nodes and the generator were on five cores of a busy machine, in turn, once each. *Before* is the commit before, which has every simple transaction a call.

| | before | with the window |
| --- | --- | --- |
| `peak`, offered 90,000 a second on 8,000 connections: commits a second | 18,000, falling to 13,000 | 28,000 (an early form, which refused nothing) |
| the same, offered 45,000 | | 30,000, and refusals from the seventh second |
| TPC-C, offered 6,000 for 18 s beside 3,000 fares: its commits a second | 2,077 | 2,155 |
| it was normal after | 4 s | 1 s |
| the fares | held, with 21 refused | held, with none refused |
| their median at east in the surge, with a floor of 70 ms | about 107 ms | about 122 ms |

The final form was run on the same five cores while the machine was busier still, in turn with the same *before*. It also has other commits, so this is not the window's gain alone.

| | before | the final form |
| --- | --- | --- |
| `peak`, offered 50,000 for 10 s: commits a second from the surge's fourth second on | 29,600 | 34,600 |
| in its first three seconds | 37,800 | **26,800** |
| TPC-C, offered 6,000 for 12 s beside 3,000 fares: its commits a second | 968, 2,007 | 1,162, 2,169 |
| it was normal after | 3 s, 3 s | 2 s, 1 s |
| the fares | not held, twice, and 53 refused | not held, twice, and none refused |
| their worst second's median at east | 324, 174 ms | **367, 428 ms**, as the surge began |

Two runs of the final form by itself gave 1,314 for TPC-C with the fares held, and about 17,000 for `peak` offered 90,000. No start at 150,000 a second is among these runs.

## What we guessed wrong

- **That the window could go by the floor alone.** If a request takes longer than the floor and the slack for any other reason, each round shrinks the window, down to its spare ones. So it closes only under
  strain. A busy host has strain that no window ends, and the model then served 1,389 a second of 10,000. So we made it wider while that got more done.
- **That this costs nothing.** With three gateways, each that widened took from the others, which then widened too, and the queue stood at 300 ms in place of 70. A long queue at a core now rules it out.
  And a window that had to earn its width held a start back: at 150,000 a second, west committed 4,300 in its first second and 17,000 in its second, of 30,000. Without a long queue it now simply has 180 ms more,
  and only a class that begins beside settled traffic starts small. So where processors are the limit, a pool for 250 ms is never refused.
- **That the best rate could be taken from 200 ms.** In the lab that was 30% above the mean, so the window held the whole pool, and nothing was ever refused. It is now that of a second.
- **That strain lasts as long as an overload.** The narrow window ends it, and TPC-C's line then stood unrefused, and took 8 s to go. Strain now counts for 3 s.
- **That each class should have its own patience.** Those that were not yet refused took the whole window. Patience is now the window's.
- **That a retry comes soon.** TPC-C's deliveries have few different arguments, and looked like retries, so a repeat counted only within 2 s. But `peak`'s clients put a retry behind their backlog, and were
  refused once for every three commits. Refusals and repeats are now compared over 5 s, with no limit on age.
- **That refusals are free while no gauge of ours says otherwise.** At `8b35d58f` they had a budget only while a node's goroutines waited for processors, or retries were seen. On nine machines of four cores, where an
  adjudicator could do 66,000 of 150,000 a second, neither showed: the cost is in the kernel, and the retries came late. Nodes refused 3.5 tries for each commit, and commits fell to 50,000. Refusals now have a ration.
- **That the ration could be fixed.** Clients that drop what is refused then kept a backlog beyond 1.2 times the capacity, even where refusals cost nothing. It now grows while no retries are seen and goodput
  stays at 92% of its best, which counts the kernel's cost too. In the model, all is prompt 3 s after four times an adjudicator's capacity. **This has not been run in a lab or on real machines.**
- **That arrears mean a stall.** A far site's answers came in bursts, each of which gave its patience back, so it never refused. Catching up now neither spends patience nor returns it.
- **That growth by half tells a culprit.** Under overload `peak`'s fares drifted to 1.6 times their baseline and its reads did not, and the narrow window then halved a node's fares. It now takes a doubling.
- **That traffic which has just ended is no bystander.** The loading of the cards made `peak` a surge, which waited a second.

## When to be lenient

The 180 ms kept [a queue of 250 ms](bugs/lenient-window-keeps-a-queue.md) wherever processors were the limit. Each of these ended that in the model. The table has what each did to a busy host with room:
8,000 a second of 10,000, with waits of 80 or 150 ms that no load explains, for a minute.

| lenient only | refused, at 80 and at 150 ms | |
| --- | --- | --- |
| while answers are under 95% of their best | 22,905 and 46,204 | the best follows the answers down |
| for a minute after they fell under 90% | 22,905 and 0 | a loss of 5% never shows, and real answers swing by more than that |
| for a minute after the window has caused arrears | 22,905 and 70,869 | traffic that was always slow has no usual rate |
| **while the node leaves a tenth of its processors unused** | **0 and 0** | no probe and no memory: it is narrow only while that idles nothing |

## What is left

Goodput and a quick end of the backlog exclude each other. Even if a refusal cost only a quarter of a commit, to refuse all the excess of three times the capacity would leave a third of the goodput. We chose the goodput.
So where refusals are dear or come back, as after a long surge of `peak`, its clients take about as long to work off their backlog as if nothing had been refused.

It is not much shorter than what it replaces. Most of the length is in telling a backlog from an overload, and a culprit from a bystander, which the trial did not try.
