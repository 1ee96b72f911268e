-- Each line is one query.
CREATE TYPE mood AS ENUM ('calm', 'cross'); CREATE SCHEMA office; CREATE TABLE office.notes (id int PRIMARY KEY)
CREATE TABLE kinds (id int PRIMARY KEY, n numeric(8, 2), t varchar(9), c char(4), b bytea, j jsonb, a int[], d date, ts timestamptz, u uuid, f float8, m mood, g int GENERATED ALWAYS AS (id * 2) STORED)
CREATE TABLE keyless (a int, b text); CREATE TABLE coded (id int PRIMARY KEY, code int NOT NULL UNIQUE, secret text, loose int UNIQUE)
CREATE TABLE trips (id int PRIMARY KEY, n int) PARTITION BY RANGE (id); CREATE TABLE early PARTITION OF trips FOR VALUES FROM (0) TO (10); CREATE TABLE late PARTITION OF trips DEFAULT
CREATE PUBLICATION everything FOR ALL TABLES
CREATE PUBLICATION few FOR TABLE coded (code, id), kinds, kinds
CREATE PUBLICATION inserts FOR TABLE keyless, coded WITH (publish = 'insert')
CREATE PUBLICATION roots FOR TABLE trips WITH (publish_via_partition_root = true)
CREATE PUBLICATION leaves FOR TABLE trips
CREATE PUBLICATION office FOR TABLES IN SCHEMA office
CREATE PUBLICATION north WITH (publish_via_partition_root); CREATE PUBLICATION odd
COMMENT ON PUBLICATION few IS 'for the auditors'
CREATE PUBLICATION few
CREATE PUBLICATION bad FOR TABLE missing
CREATE PUBLICATION bad FOR TABLE kinds (g)
CREATE PUBLICATION bad FOR TABLE kinds (id, id)
CREATE PUBLICATION bad FOR TABLE kinds (nope)
CREATE PUBLICATION bad FOR TABLE trips (id)
CREATE PUBLICATION bad FOR TABLE kinds (id), TABLES IN SCHEMA office
CREATE PUBLICATION bad FOR TABLES IN SCHEMA missing
CREATE PUBLICATION bad FOR TABLES IN SCHEMA pg_catalog
CREATE PUBLICATION bad WITH (publish = 'select')
CREATE PUBLICATION bad WITH (colour = 1)
CREATE PUBLICATION bad WITH (publish_via_partition_root = 'perhaps')
CREATE TEMP TABLE scratch (id int); CREATE PUBLICATION bad FOR TABLE scratch
CREATE VIEW seen AS SELECT 1; CREATE PUBLICATION bad FOR TABLE seen
ALTER PUBLICATION everything ADD TABLE kinds
ALTER PUBLICATION few ADD TABLE kinds
ALTER PUBLICATION few DROP TABLE keyless
ALTER PUBLICATION few RENAME TO roots
DROP PUBLICATION bad
DROP PUBLICATION IF EXISTS bad
ALTER TABLE coded DROP code
ALTER TABLE coded REPLICA IDENTITY USING INDEX coded_loose_key
ALTER TABLE coded REPLICA IDENTITY USING INDEX kinds_pkey
CREATE ROLE publication_clerk; SET LOCAL ROLE publication_clerk; CREATE PUBLICATION bad
CREATE ROLE publication_clerk; SET LOCAL ROLE publication_clerk; DROP PUBLICATION few
CREATE ROLE publication_clerk; ALTER PUBLICATION few OWNER TO publication_clerk; SET LOCAL ROLE publication_clerk; ALTER PUBLICATION few ADD TABLE keyless
CREATE ROLE publication_clerk; ALTER PUBLICATION few OWNER TO publication_clerk; DROP ROLE publication_clerk
CREATE ROLE publication_clerk; CREATE PUBLICATION brief; ALTER PUBLICATION brief OWNER TO publication_clerk; DROP OWNED BY publication_clerk; DROP ROLE publication_clerk
SELECT slot_name FROM pg_create_logical_replication_slot('s', 'pgoutput')
SELECT slot_name FROM pg_create_logical_replication_slot('s', 'pgoutput')
SELECT slot_name FROM pg_create_logical_replication_slot('S!', 'pgoutput')
SELECT pg_drop_replication_slot('missing')
SELECT slot_name FROM pg_replication_slot_advance('s', '0/1')
SELECT slot_name, plugin, slot_type, temporary, active, wal_status, pg_wal_lsn_diff(pg_current_wal_lsn(), confirmed_flush_lsn) >= 0 FROM pg_replication_slots
SELECT '16/b374d848'::pg_lsn, '1/0'::pg_lsn - '2/1'::pg_lsn, 'F/0'::pg_lsn < '10/0', pg_last_wal_receive_lsn(), current_setting('wal_level')
SELECT '0/10'::pg_lsn + 1.5, 1e3 + '0/1'::pg_lsn, '1/0'::pg_lsn - 0.5, '0/0'::pg_lsn - 0.2
SELECT '0/1'::pg_lsn - 2
SELECT '1/'::pg_lsn
INSERT INTO kinds VALUES (1, 2.5, 'tëxt', 'ab', '\x00ff', '{"a": 1}', '{1,NULL}', '2024-02-29', '2024-02-29 01:02:03+05', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', 0.1, 'cross')
INSERT INTO kinds (id) VALUES (2); INSERT INTO keyless VALUES (1, 'a'); INSERT INTO coded VALUES (1, 10, 'hush', NULL); INSERT INTO office.notes VALUES (1)
UPDATE kinds SET n = n + 1 WHERE id = 1
DELETE FROM kinds WHERE id = 2
UPDATE keyless SET a = 2
DELETE FROM keyless
ALTER TABLE keyless REPLICA IDENTITY FULL; ALTER TABLE kinds REPLICA IDENTITY FULL; ALTER TABLE coded REPLICA IDENTITY USING INDEX coded_code_key
ALTER TABLE coded ALTER code DROP NOT NULL
UPDATE keyless SET a = 2
DELETE FROM keyless
UPDATE kinds SET n = n + 1 WHERE id = 1
INSERT INTO kinds (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET t = 'again'
MERGE INTO kinds USING (VALUES (1)) v (id) ON kinds.id = v.id WHEN MATCHED THEN UPDATE SET f = 2
BEGIN; SAVEPOINT s; UPDATE kinds SET t = 'undone'; ROLLBACK TO s; UPDATE kinds SET t = 'kept'; COMMIT
UPDATE coded SET secret = 'still'
UPDATE coded SET code = 11
DELETE FROM coded
INSERT INTO trips VALUES (1, 1), (11, 1)
UPDATE trips SET id = 12 WHERE id = 1
TRUNCATE late
TRUNCATE trips
ALTER TABLE kinds ADD extra int DEFAULT 7
UPDATE kinds SET t = 'wider'
ALTER TABLE kinds RENAME t TO text; ALTER TABLE kinds DROP j; ALTER TABLE kinds RENAME TO sorts
ALTER TABLE sorts ALTER extra TYPE text
DELETE FROM sorts
ALTER PUBLICATION few SET TABLE keyless, coded (id, secret)
INSERT INTO sorts (id) VALUES (3); INSERT INTO keyless VALUES (3); INSERT INTO coded VALUES (3, 3, 'told')
UPDATE coded SET secret = 'not by its identity'
ALTER PUBLICATION inserts SET (publish = 'insert, truncate')
TRUNCATE keyless, coded
ALTER TABLE keyless SET SCHEMA office
INSERT INTO office.keyless VALUES (4)
DROP TABLE office.notes
CREATE TABLE sales (id int PRIMARY KEY, region text, amount numeric, m mood) PARTITION BY RANGE (id); CREATE TABLE all_sales PARTITION OF sales DEFAULT
CREATE FUNCTION mine(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 > 0'
CREATE PUBLICATION bad FOR TABLE all_sales WHERE (mine(id))
CREATE PUBLICATION bad FOR TABLE all_sales WHERE (random() < 0.5)
CREATE PUBLICATION bad FOR TABLE all_sales WHERE (region = current_user)
CREATE PUBLICATION bad FOR TABLE all_sales WHERE (region = now()::text)
CREATE PUBLICATION bad FOR TABLE all_sales WHERE (m = 'calm')
CREATE PUBLICATION bad FOR TABLE all_sales WHERE (id IN (SELECT 1))
CREATE PUBLICATION bad FOR TABLE all_sales WHERE (id)
CREATE PUBLICATION bad FOR TABLE all_sales WHERE (nope > 1)
CREATE PUBLICATION bad FOR TABLE sales WHERE (id > 1)
ALTER PUBLICATION north ADD TABLE sales WHERE (lower(sales.region) ~ '^no' AND amount > 10 AND length(repeat(region, 100000)) > 0)
ALTER PUBLICATION odd ADD TABLE all_sales WHERE (id % 2 = 1)
INSERT INTO sales VALUES (1, 'North', 20), (2, 'North', 5), (3, 'South', 20), (4, NULL, 20), (6, 'North', 30)
UPDATE sales SET amount = 21 WHERE id = 1
ALTER TABLE all_sales REPLICA IDENTITY FULL; ALTER TABLE sales REPLICA IDENTITY FULL
UPDATE sales SET amount = 26 - amount WHERE id < 6
ALTER TABLE sales DROP region
ALTER TABLE sales ALTER amount TYPE int
ALTER TABLE sales RENAME region TO area; ALTER TABLE sales RENAME TO takings
UPDATE takings SET amount = amount + 1
DELETE FROM takings
SELECT pubname, schemaname, tablename, attnames, rowfilter FROM pg_publication_tables ORDER BY 1, 2, 3
SELECT pubname, puballtables, pubinsert, pubupdate, pubdelete, pubtruncate, pubviaroot FROM pg_publication ORDER BY 1
SELECT relname, relreplident, pg_get_replica_identity_index(oid), pg_relation_is_publishable(oid) FROM pg_class WHERE relname IN ('sorts', 'coded', 'early') ORDER BY 1
