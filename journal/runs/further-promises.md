# The promises from P92 on

[The list](promise-list.md) ends at P91. A reading of the documents at 8a43593f found these too, and [the referee's verdicts](referee.md) use their ids.

| id | promise |
| --- | --- |
| P92 | A row can guard others: its holder sees all that earlier holders wrote, or gets 40001 at once, and draws higher ids and later times than they did. *Limit: not at `REPEATABLE READ`, under replay, or with a cursor open. `UPDATE` by itself locks nothing.* |
| P93 | The four strengths of row lock exclude each other as in PostgreSQL. `FOR UPDATE` of a whole primary key locks it even if there is no such row. A plain read never waits. *Limit: only the primary key counts as the key.* |
| P94 | Locks outlive a change of adjudicator, and a slow node keeps its own. Two holders never both go on with one row. *Limit: after a fault none is granted for 0.5 to 2.5 s.* |
| P95 | A locked row is shown as it is now. A wait for it ends by `lock_timeout`, a cancel or `statement_timeout`, also that of a commit, and then nothing is committed. *Limit: not after two lost `FOR UPDATE`s; under replay, only the columns that the statement looks at.* |
| P96 | A retry whose attempts take over a second wins too, and leaves a busy row's other writers most of the time. *Limit: that of P10.* |
| P97 | Under `LOCK TABLE` in `SHARE` mode or above, no other transaction commits a write to the table, at any site. Writers wait, and get 55P03 after `lock_timeout` or 8 s. *Limit: readers and other schema changes do not wait.* |
| P98 | A quiet sequence gives 1, 2, 3 from any node. With `CACHE` above 1, values are still unique, and cost no round trip but for a node's first use. *Limit: a range can be exhausted while a node has some of it.* |
| P99 | `setval` takes effect whether or not its transaction commits, and voids every node's block. `RESTART` and `RESTART IDENTITY` are transactional. |
| P100 | A large commit does not delay the others, so a plain `pg_dump \| psql` works beside traffic. One that is cancelled, or whose node dies, leaves nothing. *Limit: several adjudicators; megabytes of notifications or of catalog.* |
| P101 | As a transaction of their own, `CREATE INDEX`, `REINDEX`, `ADD PRIMARY KEY` and `ADD UNIQUE` run beside traffic. An unfinished build cannot be seen and refuses no row. One whose node is lost is removed in about a minute. *Limit: meanwhile an `UPDATE` of that column in over 10,000 rows can fail.* |
| P102 | `DROP COLUMN`, and `ADD COLUMN` with a constant default, touch no row, on a table of any size. A rewrite succeeds beside writers. *Limit: not a column of the key, or one that a cascade drops. The dropped value stays on disk and in backups.* |
| P103 | `tidewater.changes` shows each commit under the names that its tables and columns had then, a rewrite as an emptying and inserts, and `old_row` under `REPLICA IDENTITY FULL`. |
| P104 | A cursor, a portal or a query with a fetch size sees its tables as they were when it was bound or declared, and makes only the rows that are asked for. |
| P105 | Every setting that PostgreSQL 15 lets a connection set can be set by `SET`, by `set_config`, at login, or for a role or a database. It works, is refused, or is listed as inert. A stored value that is refused is left out at login, with a warning. |
| P106 | A setting takes effect where it stands. A function's `SET` clause lasts for the call. `SET`, `SET LOCAL`, `RESET` and `set_config` last as in PostgreSQL, also in a function, in a `DO`, and in a transaction that is run again. *Limit: the listed cases get 0A000; a wait for rows in one message goes by the connection's `lock_timeout`.* |
| P107 | `idle_in_transaction_session_timeout` (25P03) and `idle_session_timeout` (57P05) end a connection and free its locks. The `tcp_` settings reach the socket. |
| P108 | `log_statement`, `log_min_duration_statement` and `log_min_messages` write to the log of the client's node. Only a superuser may change them. Lines that a flood leaves out are counted, and no role can hide another's. |
| P109 | Under `COLLATE "C"`, or in a database with `LC_CTYPE 'C'`, only ASCII has letters. Otherwise case goes by Unicode. Text sorts by its bytes. |
| P110 | The names in a view, a default, a check, an index, a trigger's condition and a `RETURN` body are settled when it is made. No later function, table or column takes their place. |
| P111 | `MERGE`, grouping sets, `WITHIN GROUP`, all window frames, `OVERLAPS`, `LIKE` in `CREATE TABLE`, `SELECT INTO`, the new JSON functions, `hashtext`, `uuid-ossp` and the listed parts of `pgcrypto` give PostgreSQL's answers. |
| P112 | A statement is stopped within 2 s if its client hangs up without Terminate. After Terminate it runs to its end. |
| P113 | A query uses a key or an index for the listed conditions. A typed program gives the same answers as any other, and `EXPLAIN VERBOSE` says which is used. |
| P114 | The quick starts of the listed frameworks print what they print on PostgreSQL 15. The catalogs have its relations and columns, and psql's `\d` works. *Limit: catalogs "what differs".* |
| P115 | Partitions by range and by list have PostgreSQL 15's syntax, answers, SQLSTATEs and catalogs. Keys, indexes, checks, foreign keys and row triggers are inherited. Reads are pruned. *Limit: partitions Differences.* |
| P116 | Dropping a partition takes one commit, however large it is, and its room comes back within minutes. Neither `DETACH` nor an index on the table makes writers wait. |
| P117 | `pg_dump`, backups and the archive have partitions. The change feed shows a row under its partition's name, and one that moves as a `delete` and an `insert`. |
| P118 | Under the recipe for retention, the export misses nothing, and a repeated request is never charged twice. *Limit: the recipe's three rules.* |
| P119 | `ORDER BY`, `GROUP BY`, percentiles and windows spill to a scratch file from 64 MiB. A statement may have 8 GiB there, and gets 54000 beyond that, or 53000 if the disk is nearly full or the node has 16 GiB. *Limit: hash joins, `DISTINCT`, one partition of a window and large values must fit in memory.* |
| P120 | A large query needs no setting and no `ANALYZE`. All of a site's stores filter and aggregate it, and it gives way while commits are late. `EXPLAIN ANALYZE` shows each step's rows and time. |
| P121 | Nobody can read the planner's samples. Only built-in functions are tried on them, after privileges have been checked. |
| P122 | A refresh runs as the view's owner, and succeeds beside the writers of its tables. `CONCURRENTLY` writes only the rows that differ, and is no schema change. Backups have a view's rows; publications leave it out. *Limit: those of P70.* |
| P123 | A stock PostgreSQL 15 can subscribe at any site, go on at another, and ends with the same rows. Publications, `publish`, column lists, row filters, each `REPLICA IDENTITY`, and `pgoutput` 1 to 3 in text or binary send what PostgreSQL sends, in an order that a unique index accepts. *Limit: replication "How it differs".* |
| P124 | A confirmed position is stored within 100 ms and a commit, and a stream begins at the later of that and the one asked for. A node that is cut off ends its streams with 57P03. |
| P125 | Only a superuser or a role with `REPLICATION` may stream. The functions on slots and `pg_replication_slots` work. Physical replication, other plugins and `two_phase` give 0A000. |
| P126 | A forgotten slot gives its room back. Past its bounds `wal_status` is `lost`, its reader gets 55000, and nothing is skipped. |
| P127 | A backup goes only to a new file, in a folder or in S3, and never replaces one. It has every commit that was acknowledged before it began, with roles and the fates of names. Any superuser may take it, and it may take any time. |
| P128 | A backup goes on if another node of its site stops, and begins again by itself, up to ten times, if its stores restart. It ends if its own node is silent for half a minute. |
| P129 | The archiver adds a file every 5 s, and goes on where it was after its own restart or a failure of its node or its storage. On SIGTERM it adds all that was acknowledged. It stops rather than leave a gap. *Limit: the logs wait as for a slot, and only for the archive that is furthest on.* |
| P130 | Two archivers may write to one place. |
| P131 | `restore --table --as` brings one table into a running cluster, with its rows, columns and primary key as they were at the chosen moment. It gets its name only once it is whole, and can be run again. *Limit: no other indexes, constraints, defaults, triggers or grants; its enums must be unchanged.* |
| P132 | A whole restore works into a new cluster of any size, and never changes the fate of a name. Meanwhile `outcome` gets 57P03. *Limit: timestamps start over; before it has begun, `outcome` says `false`.* |
| P133 | `backup check` and `archive check` fail, and name the file, if it is damaged, cut short or has another key. A restore makes the same checks first. What a failed backup wrote to a pipe never passes. |
| P134 | With `--key-file`, backups and archives are encrypted in the format of age. The public key can only encrypt. Nodes never see the key or the storage. *Limit: rows under `--scratch` are not encrypted.* |
| P135 | Each of these commands works with `s3://` as with a folder. There is no default server, and credentials come only from the named variables. |
| P136 | `pg_stat_activity`, `pg_locks` and `pg_blocking_pids` cover the whole cluster from any node, and `pg_cancel_backend` and `pg_terminate_backend` reach any connection. A silent node is left out within 2 s, with a warning that names it. |
| P137 | `pg_stat_statements` counts each statement once, over the whole cluster, with its waits, reruns, conflicts and errors, and has no constants. *Limit: 2,000 a node, lost at a restart.* |
| P138 | Three views show how far a `COPY`, a build or an `ALTER TABLE` has come. The functions of size give one copy's keys and values, by estimate for large tables. |
| P139 | A role sees and signals only the connections of roles that it is a member of, and never signals a superuser's. Strings after `password` or `crypt` are hidden in the activity, the log and the audit log. |
| P140 | The audit log has each login, refusal, backup and restore, and each committed change of schema, roles or privileges, also inside a function. A change is there before its client is answered, or is marked as in doubt. *Limit: a power loss can take the last second; backups lack the files.* |
| P141 | The audit log takes at most 192 MiB. Events that it lacks are counted, and raise an alert. A name that is no role's is left out. |
| P142 | Each node serves every listed metric, with the stated meaning, and the console. A role with only `tidewater.status` can see them, and do nothing else. |
| P143 | Each rule of deploy/alerts.yml fires on its fault, and a document says what to do about it. |
| P144 | `/readyz` fails on a node that is slow or has a slow disk, is draining, cut off, fenced, catching up, stuck or blocked. `status` says which, gives each link's true state, and says healthy again once the fault has gone. |
| P145 | The cluster compares all copies by itself, goes on after a restart, and looks for corrupt blocks about once an hour. With no clear majority nothing is rebuilt. |
| P146 | `member add`, `drain` and `remove` run beside traffic, and are safe to repeat. `add` takes back a drain. A drain is done only once the site has the node's rows and history. Commits pause only if the adjudicator moves. |
| P147 | `site drain`, `undrain` and `prefer` return once they have taken effect, are safe to repeat, and outlast restarts. An unsafe drain is refused. *Limit: under heavy load they can give up after a minute.* |
| P148 | `member abandon` changes nothing without `--accept-loss`, and refuses if a row could not be brought up to date. One site can bring the cluster back, with every commit that had reached it. |
| P149 | A node that returns replays the logs, and copies nothing. The logs that wait for it fill no disk. Copies give way to commits. *Limit: a tenth of each disk.* |
| P150 | By default each site keeps each row on two nodes. Rows of which a site has no copy are copied after 30 s. A site that lacks the room keeps one, and status says so. |
| P151 | A node that is named by host can come back anywhere, at another address. |
| P152 | `node --listen` works behind NAT and in a container. Without certificates and a password, a node listens beyond loopback only with `--insecure`. |
| P153 | The superuser's password and the certificate authority change with no restart. A bad password file changes nothing. *Limit: open connections stay; the archiver must restart.* |
| P154 | The steps of the runbook and of backups work as they are written. |
| P155 | After the loss of a site, the other two go on within about a second. A slow, stuttering or starved node loses its roles, and gets them again after 5 s of health. *Limit: 10 s beside a copy over a narrow link; a starved node can keep its roles.* |
| P156 | A new node that is started within reach of the release of formats 4 to 8 ends with an error, and changes nothing. The conversion of its store needs little free room, and may be interrupted. *Limit: an old node that is paused or cut off counts as stopped.* |
| P157 | After an upgrade, each index, check and generated column keeps its meaning, or is set aside and listed by the queries of old-formats. None gives a wrong answer. Views, defaults and indexes keep the function that they name. |
| P158 | No later upgrade stops all nodes. Until `finalize`, nothing is stored, sent or computed in the new way. The bytes of a released format never change. `version` and `status` give the formats and releases. |
| P159 | `deploy/package` builds a static program and a Debian package, whose units run a node and the archiver. Installing starts and restarts nothing. Even a purge leaves the data and the keys. |
| P160 | `tidewater dev` is ready in under a second, on loopback. Its URL is all of its standard output. It keeps its data through `kill -9`, and ends on SIGINT or SIGTERM. |
| P161 | If a part of the key rises, under 1% of inserts read a store, however large the table is. *Limit: about 4,000 senders; a restarted node must first scan the table.* |
| P162 | A node's heap stays within its limit, its table of rows within `row_memory_mib`, and its history within `history_mib` and `history_age`, however long it runs. *Limit: garbage adds a quarter; slots, the archive and absent nodes keep more history.* |
| P163 | A nearly full disk refuses new rows with 53000, and takes them again by itself. No role takes all the room. `DELETE`, `TRUNCATE` and `DROP` are never refused for room, and give it back within about a minute. *Limit: a `DELETE` of narrow rows can be.* |
| P164 | A store takes at most twice the size of its rows, so 1.3 TB a site holds eight weeks of Ferrolink. *Limit: four times, if it is small and busy.* |
| P165 | It carries 150,000 transactions a second on 60 million cards, with no collapse on hot keys or from a queue that falls behind. 17 machines of 8 cores are enough, also with a site down. *Limit: the project calls this an aim. This release has not held it, and has not been run at that size.* |
| P166 | Under overload, the transactions that cause it are refused before the rest. *Limit: overload "What it cannot do".* |
| P167 | The database knows nothing of Ferrolink: other schemas and other traffic run as well. Nothing is declared hot, and any function or pipeline is run again in microseconds. *Limit: not one that is too large, or uses `EXECUTE`, a cursor or a `SET`.* |
| P168 | `check` and `simulate` exit 1 if a promise is broken, and a seed replays exactly. `workload` exits 0 only if its audit has passed. Each rule of safety has a planted bug that some check catches. |
| P169 | Each open bug is listed, and has a test that is expected to fail. The changelog names each flaw of security. *Limit: ten that "have been seen" have no test.* |
