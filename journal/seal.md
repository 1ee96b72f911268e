# The seal as a pure function

## The problem

Of the 43 bugs that had lost data by 099e3b7, 26 were about what a disk's past says of where an epoch may be cut. Each fix had added a clue, and `Control.seal` a veto for it:
`lacksStart`, `lacksCheckpoint`, `mayHaveMore`, `endsTooSoon`, `disproved` and `hasLostSuccessor`. Five entries give their cause as "a sign that was not used".
Each veto read the view, logged, and had its own idea of which reports to forget and of what an operator overrides. Status had a second copy of each.
Only one part, the end of one log, had a table test. The rest could be reached only through the simulator. And the hand-off is to be shortened on top of it.

## The options

| option | |
| --- | --- |
| move the six vetoes to a package | testable, but the seventh sign would be a seventh veto |
| one rule: no cut below the highest timestamp that any disk mentions | wrong. A damaged disk mentions entries that may never have been durable, and one bad site must need no operator |
| one rule: try each account of which sites are bad that fits the evidence | it goes on in some cases where the old seal waited, since a site that is known to be bad would clear the others. Weighed on paper |
| **two kinds of statement, and one rule for each** | built |

## What we chose

A disk says two kinds of thing, and the mistake had been to treat each clue as a third.

**A report** says "I have the log up to here, and may have had it up to T". The disk is intact, damaged up to T, or unknown. It is a *doubt*, which others can deny: the log ends at the
highest that any has, if every quorum has a voter that denies more. That is asked without each site's restarted nodes in turn, since a disk may be old and not know it. And it is asked without
all disks that are known to be bad.

**A proof** says "this log was durable through T". Nobody can deny it, and no log ends below it.

| the veto | is now |
| --- | --- |
| `disproved` | a proof about all logs: a store's frontier |
| `endsTooSoon` | a proof about one log from a segment's header, or about all from a store that was set aside |
| `hasLostSuccessor` | a proof through *never* |
| `lacksStart`, `lacksCheckpoint`, and the comparison with the checkpoint | the revision's own two proofs. For those, the logs must also be able to take a frontier there |
| `mayHaveMore` | not a veto, but the choice of whom to ask. It stays a function of its own |

An operator's word overrides the proofs that one line names. Status asks the same function, with heartbeats in place of reports, and the log and status share one text for each reason.
The verdict has a stage between "waiting" and "sealed", in which the cut is known and not yet in two sites. A shorter hand-off can propose from there.

## The old and the new, side by side

A build computed both at every step, from the same state, and compared the cut, the holders, each request, the reports that were kept, and what status would say.

| | decisions | that differed |
| --- | --- | --- |
| all scripts of the simulator, 4,000 plain seeds, 1,500 with lasting faults and 1,500 with an operator | 820,110 | 4 |
| 100,000 random sets of reports on one log, most with bad disks | 100,000 | 1,668 |

- In the simulator no cut, request or status differed. In those four, the new seal forgot the report of a process that had ended, while a store or a later epoch stood against the cut. The old one did so for only one kind of proof.
  The reason holds for all: the operator is exchanging disks, and one that was taken out must not complete a cut in the moment when the witness restarts.
- In all 1,668 the old seal cut and the new one waits. Each has bad or abandoned disks in two sites or three, and damage beyond the end. That was [a bug](bugs/empty-and-damaged-disks-hide-a-quorum.md): empty disks and damaged ones
  each had a rule, which counted the other kind as witnesses. In no case does the new seal cut where the old one waited, or elsewhere.

A review compared the two rules for one log again, on 200,000 sets of its own. The new one never cut where the old waited, or elsewhere. Nearly every new wait was needed: the spoiled, absent and abandoned
disks were a quorum, or a damaged entry in another site proved home's disks old too. One kind is needless. A process says `Blank` of all its logs if an earlier process of its node is a former voter of any, and its word is then
not taken even for its own votes. That matters only until the new voters have taken over, and only if another site's log is damaged in that moment. It errs towards waiting, and we left it.

The tests are a table with a row for each case of [the bugs](bugs/README.md), a check that no entry about the seal lacks a row, and five properties over a model of the disks.

## What we guessed wrong

- That there would be one rule. Doubts and proofs differ in whether others can outvote them, and that is the whole of the one-bad-site promise.
- That every proof could be held to "the logs reach it". Nodes list their logs once a second, so a header's proof would have held up ordinary fail-overs.
- That the simulator would show any difference that mattered. It does not empty one disk and damage another in each of two sites. The model did so at once.

## Not built: one superblock

The evidence still lies in `control`, `log/boots`, `log/used`, the segments' marks and headers, the watermark, and the checkpoints of the store and of one that was set aside.
The watermark's two slots are the place for most of it:

| would move into the slots | what goes |
| --- | --- |
| the owner, and the last boots | `log/boots`. A disk is unknown if the voter's boot is not listed |
| for each log, the range of entries that is on disk | `log/used`, and the marks: what is missing below the watermark is damage, and what is above it is torn |
| how far each log is known to be durable, and `log/secured` | the header's copy, and the search of a store that was set aside, if the store's frontier is noted too |

Two things kept us from it. First, the files catch each other out just because they are lost separately. `log/boots` lies among the segments so that it goes with them, and the marks are what is left when the
watermark is removed or old. A superblock needs copies in both places, and a rule for when they differ, so it is less of a saving than it seems. Second, the marks go only together with the way that segments are written.
A vote waits for two syncs in a row today, and preallocated segments should be designed with the superblock. Neither changes the seal: `Read` and `Examine` are all that know of a clue.
