-- What format 9 added: partitions, materialized views, publications and slots.
CREATE SCHEMA ledger;
CREATE TABLE ledger.rides (id bigserial, day int, note text, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
CREATE TABLE ledger.rides_1 PARTITION OF ledger.rides FOR VALUES FROM (0) TO (10);
CREATE TABLE ledger.rides_rest PARTITION OF ledger.rides DEFAULT;
CREATE TABLE ledger.refunds (id int PRIMARY KEY, ride bigint, day int, FOREIGN KEY (ride, day) REFERENCES ledger.rides ON DELETE CASCADE);
CREATE PUBLICATION refunds FOR TABLE ledger.refunds;
SELECT pg_create_logical_replication_slot('office', 'pgoutput');
-- This is committed in pieces.
INSERT INTO ledger.rides (day, note) SELECT n % 20, repeat('x', 4000) FROM generate_series(1, 400) n;
INSERT INTO ledger.refunds VALUES (1, 1, 1), (2, 2, 2);
CREATE MATERIALIZED VIEW ledger.days AS SELECT day, count(*) FROM ledger.rides GROUP BY day;
CREATE UNIQUE INDEX ON ledger.days (day);
