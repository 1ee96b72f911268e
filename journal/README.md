# The journal

Each entry is one design decision: the problem, the options with their figures, the choice, and what we guessed wrong.
Figures are of the commits that an entry names, and are not kept up to date; [the benchmarks](../bench/README.md) are.
[The tour](../docs/architecture.md) describes the system as it is, and [the glossary](../docs/glossary.md) has its words.

[The bugs](bugs/README.md) have a file each, mended or not, and [one page](what-the-fixes-cost.md) adds up what their fixes cost. [Another](open-without-a-test.md) has open ones with no test.

Every measured run is on record, the failed ones too: [in a lab](runs/lab.md), [on separate machines](runs/machines.md), [over lossy links](runs/links.md),
[under faults](runs/faults.md), [0.3.1 beside 0.3.0](runs/speed-0.3.1.md), [beside the fixes after 0.1.0](runs/after-0.1.0.md) and [after the last of them](runs/last-check.md), [on the rebuilt commit path](runs/rebuilt-commit-path.md), [contention](runs/contention.md) and [overload](runs/overload.md), [TPC-C](runs/tpc.md), [the simulator and planted bugs](runs/simulator.md), and [the checks of the promises](runs/checks.md).

Commit ff22a13 holds work that is not in the tree: adjudicators on several threads and machines, statistics, collations, rolling upgrades and packages.
It was never reviewed. Its fixes were taken out of it one by one, and the features were left there.
Commit d5e55d8c holds more, which followed 0.3.0. [One page](the-base.md) says what was taken from it.

Start with the first three.

| entry | the question |
| --- | --- |
| **The protocol** | |
| [hot-keys](hot-keys.md) | Where should a transaction that conflicts be tried again? |
| [hand-off](hand-off.md) | How does the cluster go on without a node, when disks may be old? |
| [voters](voters.md) | How can a voter be lost, or replaced, without a pause? |
| [standby](standby.md) | How can the adjudicator be lost within a gate's 300 ms? |
| [offered-cut](offered-cut.md) | How can a hand-off take one round trip, and still decide no cut that could be lost? |
| [noticing](noticing.md) | How soon may a silent or slow node be given up, without false alarms? |
| [debt](debt.md) | When has a slow node done enough harm to pay for moving its roles? |
| [ragged-power-loss](ragged-power-loss.md) | When can eight nodes that have restarted do without the ninth? |
| [slow-disks](slow-disks.md) | When does a slow disk cost a node its roles? |
| [warm-heirs](warm-heirs.md) | How do roles stay with the nodes that have the rows, and the processors? |
| [second-loss](second-loss.md) | Why did a second loss of the adjudicator cost more than the first, and when is an heir warm? |
| [backlog](backlog.md) | Where does a fail-over's time go under load, and in what order is its backlog worked off? |
| [room-for-calls](room-for-calls.md) | When does the adjudicator give up calls, and what does that leave it for a backlog? |
| [every-call](every-call.md) | Which transactions are calls, now that no queue decides it, and what bounds the reads? |
| [late-stores](late-stores.md) | What does a gateway do about a store that is dead, or only slow? |
| [returning-nodes](returning-nodes.md) | What does it cost a node to have been away, and how fast may it catch up? |
| [refilling](refilling.md) | Why was an emptied site slow, and how fast can rows cross between sites? |
| [doubt](doubt.md) | When must two good sites wait, and what may an operator do about it? |
| [seal](seal.md) | What one rule says where an epoch is cut, whatever has happened to the disks? |
| [timestamps](timestamps.md) | How are commits stamped, when clocks may be wrong? |
| [forgetting](forgetting.md) | What may be forgotten by age, when the time can leap? |
| [complete-snapshots](complete-snapshots.md) | How does a node know that it has every commit up to a timestamp? |
| [fresh-snapshots](fresh-snapshots.md) | Should a read ask another site, or wait out the clocks? |
| [placement](placement.md) | Where should the adjudicators be, and how many? |
| [cluster settings](cluster-settings.md) | What holds while the nodes' cluster files differ? |
| [holds](holds.md) | Who waits for whom, when transactions want the same keys? |
| [columns](columns.md) | How is a read checked by column, by an adjudicator that knows no SQL? |
| [replay](replay.md) | How can a transaction be run again after its client has seen results? |
| [lasting-locks](lasting-locks.md) | How does a lock exclude through faults, and a report stop nobody? |
| [wait-queue](wait-queue.md) | How do retries and `FOR UPDATE` take turns without slowing a fare? |
| [widening](widening.md) | What does a retry reserve, if it will want other rows? |
| [skip-locked](skip-locked.md) | How does a statement lock rows that it has yet to find, in one round trip? |
| [grips](grips.md) | Why did TPC-C collapse, twice? |
| [stores](stores.md) | How are old versions of rows kept? |
| [pieces](pieces.md) | How does a transaction of 10 million rows commit at once, and delay nobody? |
| [sorted-runs](sorted-runs.md) | Why do the stores keep files of their own, and what makes a short scan cheap? |
| [years](years.md) | What gets worse as a cluster runs for longer, and how does the adjudicator know new keys among billions? |
| [disk-room](disk-room.md) | Who may take the last room of a disk? |
| [reserving-room](reserving-room.md) | How does work in flight reserve its room on the disks? |
| [torn-pages](torn-pages.md) | How does a write keep away from the entries before it, and why did the redo file go? |
| [answers](answers.md) | How are answers kept out of the log or encrypted, and what bounds the bytes that a request sends between sites? |
| [large-commits-in-order](large-commits-in-order.md) | How does a large commit reach subscribers in its order? |
| [audits](audits.md) | What may an upgrade trust of indexes, checks and generated columns? |
| [zones](zones.md) | Whose rules of time zones count, and what else could an answer take from its machine? |
| [damage](damage.md) | What does a node do when it meets a corrupt block? |
| [slow-site](slow-site.md) | Why did one slow site hold up the other two? |
| [neighbours](neighbours.md) | How is one client kept from using up what a node has? |
| [lossy-links](lossy-links.md) | How do commits cross a link that loses packets, or is narrow? |
| **Speed** | |
| [one-adjudicator](one-adjudicator.md) | How much can one thread decide? |
| [rehearsals](rehearsals.md) | Can reruns be made side by side? We tried, and took it out |
| [ranges](ranges.md) | How do several threads decide at once, and keep one order? |
| [calls-and-ranges](calls-and-ranges.md) | How will calls, typed programs and cached rows divide among ranges? |
| [stored-jsonb](stored-jsonb.md) | When does a stored `jsonb` become a document, and which statements of an ordinary schema were no calls? |
| [ordinary-applications](ordinary-applications.md) | Why did a ledger, batches and TPC-C gain nothing from calls, and what made them? |
| [table-of-rows](table-of-rows.md) | How does an adjudicator keep the rows for its calls, through misses and fail-overs? |
| [wake-ups](wake-ups.md) | Where does a commit's CPU go? |
| [clients-loop](clients-loop.md) | Which transactions skip their gateway, and how does one loop serve their clients? |
| [one-thread](one-thread.md) | What does the commit path cost whatever the load, and which threads run it? |
| [many-nodes](many-nodes.md) | What keeps a cluster from growing to sixty nodes? |
| [whole-commit](whole-commit.md) | Where does a commit's CPU go, with all of the fast path in place? |
| [group-commit](group-commit.md) | How many entries should share a sync, and who decodes them? |
| [one-sync](one-sync.md) | How many syncs does a vote need? |
| [packet-memory](packet-memory.md) | Which memory of the messages between nodes is used again? |
| [holding-peak](holding-peak.md) | What is full at 150,000 fares a second, while cores are idle? |
| [median-wait](median-wait.md) | Where does a fare wait beyond its round trip, and which waits are worth their CPU? |
| [fixed-rounds](fixed-rounds.md) | How long should a busy gateway let requests gather? |
| [call-record](call-record.md) | How little memory can a call touch at its gateway? |
| [attempts-in-the-loop](attempts-in-the-loop.md) | How are the requests that are no calls served without a goroutine each? |
| [overload](overload.md) | How does a node know when to refuse? |
| [admission](admission.md) | Whom should it refuse, and which of its rules does it need? |
| [window](window.md) | How can it keep the cluster busy under overload, and refuse nothing that there is time for? |
| [full-size](full-size.md) | What did real machines show that the lab had not? |
| [where-the-time-goes](where-the-time-goes.md) | At full size, do the machines compute, send, write or wait, and which is last? |
| **SQL** | |
| [sessions](sessions.md) | How is a one-message transaction told from an interactive one? |
| [sql-execution](sql-execution.md) | How can a stored function cost two microseconds? |
| [typed-programs](typed-programs.md) | What does compiling a plan to instructions gain, and what did cheaper values? |
| [flat-programs](flat-programs.md) | How does a call become one program, with no third interpreter? |
| [rounds](rounds.md) | What took the place of stretches, and why do eight threads not decide a million a second? |
| [fused-programs](fused-programs.md) | Where do a call's 20,000 instructions go, and how many can one thread be spared? |
| [deciding-thread](deciding-thread.md) | What keeps the deciding thread from its processor, and what makes it pause? |
| [cost-of-a-fare](cost-of-a-fare.md) | What does a fare cost outside the adjudicator and the stores, and what makes its tail? |
| [misses](misses.md) | What does a row cost that the adjudicator lacks, and how does an empty table get warm at any age? |
| [merges](merges.md) | When does a store merge its runs, and how often is a row written again? |
| [background-work](background-work.md) | How fast may merges, copies, replays, scans and comparing go? |
| [cost-of-the-stores](cost-of-the-stores.md) | What every node pays for a commit after the log |
| [reads](reads.md) | Simple reads as calls, with no answer in the log |
| [around-deciding](around-deciding.md) | What an adjudicator's node does around deciding |
| [cost-of-a-vote](cost-of-a-vote.md) | What a vote and a message cost |
| [drivers](drivers.md) | Stock drivers and the clients' loop |
| [listed-keys](listed-keys.md) | Each key of a call once |
| [short-hand-off](short-hand-off.md) | Which steps of a hand-off do the links not explain, and how were those taken out? |
| [reports](reports.md) | How does a report use all of a site's nodes, and statistics, and leave fares alone? |
| [report-sql](report-sql.md) | How do grouping sets, percentiles, frames and materialized views reuse what is there? |
| [command-numbers](command-numbers.md) | Which of its transaction's writes does a statement see? |
| [literals](literals.md) | How do queries with values in their text share a plan? |
| [parser-processes](parser-processes.md) | How does a node survive whatever text its C parser is given? |
| [fair-turns](fair-turns.md) | How do light and heavy transactions share the adjudicator? |
| [rerun-budget](rerun-budget.md) | How is a rerun kept from stalling the adjudicator? |
| [statement-memory](statement-memory.md) | How is a statement's memory bounded, in a language that does not say who holds what? |
| [long-statements](long-statements.md) | How do scans give way to small transactions? |
| [schema-checks](schema-checks.md) | Which transactions must a schema change abort? |
| [catalog-size](catalog-size.md) | What does a schema change cost in a large catalog? |
| [owners of names](owners-of-names.md) | To whom does a transaction's name belong? |
| [namespaces](namespaces.md) | How do databases, schemas and revocations fit one catalog and shared plans? |
| [system-catalogs](system-catalogs.md) | How are PostgreSQL's catalogs made complete enough for any tool? |
| [sequences](sequences.md) | How do `nextval` and the clock keep the order of commits, with no further round trip? |
| [constraints-and-triggers](constraints-and-triggers.md) | How do foreign keys and triggers fit optimistic transactions? |
| [notifications](notifications.md) | How does a notification reach every site, in commit order? |
| [advisory-locks](advisory-locks.md) | How is a lock exclusive when its holder may be frozen? |
| [surveys](surveys.md) | How is a constraint validated, or a table copied, beside its writers? |
| [partitions](partitions.md) | How does a table shed its old rows while fares run? |
| [procedures](procedures.md) | How can a procedure commit, and each of its transactions still be run again? |
| [online-indexes](online-indexes.md) | How is an index built while traffic runs? |
| [other-applications](other-applications.md) | What did schemas other than Ferrolink's show? |
| [tpcc](tpcc.md) | What did TPC-C need of the planner, and of reruns? |
| **Testing and operating** | |
| [contradictions](contradictions.md) | Where the documents disagreed, or a promise had shrunk, which side was right? |
| [simulator](simulator.md) | How are rare races found, and which were? |
| [changed-tests](changed-tests.md) | Which tests were changed after they had failed, and are they as strict as before? |
| [simulated-sql](simulated-sql.md) | How does a seed run real SQL, and what judges it? |
| [guards](guards.md) | How is a fast way kept from being wrong unnoticed? |
| [sql-against-postgres](sql-against-postgres.md) | How do we know that an answer is PostgreSQL's? |
| [monitoring](monitoring.md) | How does one node tell what the clients of all are doing, and what does that cost? |
| [audit-log](audit-log.md) | How is a change recorded once, and only if it commits? |
| [options](options.md) | How do we know that no option is accepted and then ignored? |
| [back-office-statements](back-office-statements.md) | How can a function change a setting if it may be run twice, and how is `MERGE` made of the other writes? |
| [lab](lab.md) | How are faults made without root, and what is not modelled? |
| [load-generator](load-generator.md) | How is a load sent and audited without bending its figures? |
| [loads](loads.md) | How do other applications run beside Ferrolink, and what is a pause? |
| [hedging](hedging.md) | How are a lost node's own clients answered, and how is a fault measured? |
| [upgrades](upgrades.md) | How does a format change while the cluster runs, with a way back? |
| [archive](archive.md) | How is a mistaken `DELETE` undone? |
| [every change](every-change.md) | How does a subscriber get each write of a row, when a commit has one for each key? |
| [replication](replication.md) | How does a PostgreSQL follow all three sites, and go on at another after a fault? |
| [positions](positions.md) | How does each change get an LSN of its own, if an LSN is a timestamp? |
| [parallel-restores](parallel-restores.md) | How can loads and schema changes run side by side, for a client that retries nothing? |
| [comparing-copies](comparing-copies.md) | How is a wrong row with valid checksums found, and who is believed? |
| [backup-places](backup-places.md) | How do backups reach S3 or a pipe, encrypted, and how long do they take? |
| [changing-secrets](changing-secrets.md) | How do the superuser's password and the authority change while clients log in? |
| [site-plan](site-plan.md) | What does it mean to drain a site, or to prefer one? |
| [dev](dev.md) | How is a database of three sites ready in a second? |
| [operations](operations.md) | What do restarts, backups and metrics cost? |

## Words that have changed

An entry keeps the words of its time. So do the names of planted bugs and of metrics.

| the journal says | the code says |
| --- | --- |
| census | Bloom filter, `allKeys` |
| shelf | partition |
| valve | admission control |
| window, gap, stock | range cache, negative cache, read-ahead |
| wave | batch |
| hold, grip | intent, retained key |
| tenure | term |
| patience, impatient | timeout, fail fast |
| strayed | needs its gateway |
| choked | congested |
| amendment, recipe | commutative update, delta |
| foresight, sequel | prefetcher, successor |
| interlude | `RetryAfter` |
| parts | column mask |
| steward, wish | proposer, membership change |
