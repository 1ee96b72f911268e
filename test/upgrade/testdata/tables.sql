-- What every release since 4d04225 can store.
CREATE TABLE every_type (
  id int PRIMARY KEY, b boolean, i2 smallint, i8 bigint, n numeric, n2 numeric(12, 2), r real, d double precision, t text, v varchar(10), c char(6),
  bin bytea, u uuid, day date, ts timestamp, tz timestamptz, span interval, jb jsonb, j json, ints int[], texts text[]);
INSERT INTO every_type VALUES
  (1, true, 32767, 9223372036854775807, 123456789012345678901234567890.000001, 19.99, 1.5, 1e300, 'żółw 🐢', 'short', 'ab',
   '\x00ff10', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '2024-02-29', '2024-02-29 23:59:59.999999', '2024-03-31 01:30+00', '1 year 2 mons 3 days 04:05:06.7',
   '{"a": [1, 2.50, null], "b": {"c": "d"}}', '{"z": 1,  "a": 2}', '{1,NULL,3}', '{"a b","",NULL}'),
  (2, false, -32768, -9223372036854775808, 'NaN', -0.01, '-Infinity', 'NaN', '', '', '', '', '00000000-0000-0000-0000-000000000000',
   '0044-03-15 BC', 'infinity', '-infinity', '-1 day', 'null', '[]', '{}', '{}');
INSERT INTO every_type (id) VALUES (3);
INSERT INTO every_type (id, t) VALUES (4, repeat('long ', 20000));
CREATE INDEX ON every_type (n DESC NULLS LAST, tz);
CREATE UNIQUE INDEX ON every_type (u);
CREATE INDEX ON every_type (jb);
CREATE INDEX ON every_type (ints);

CREATE TABLE every_key (t text, n numeric, d double precision, day date, tz timestamptz, span interval, u uuid, bin bytea, note text,
  PRIMARY KEY (t, n, d, day, tz, span, u, bin));
INSERT INTO every_key SELECT 'k' || g % 3, g / 4.0 - 2, g * -0.5, date '2024-01-01' + g, timestamptz '2024-01-01 00:00+00' + g * interval '1 hour',
  g * interval '1 day', md5(g::text)::uuid, decode(md5(g::text), 'hex'), 'row ' || g FROM generate_series(1, 20) g;

CREATE TABLE cards (id bigint PRIMARY KEY, holder text NOT NULL, zone int DEFAULT 1, balance bigint NOT NULL CHECK (balance >= 0), UNIQUE (holder));
INSERT INTO cards SELECT g, 'Holder ' || g, g % 7, 1000 FROM generate_series(1, 300) g;
CREATE INDEX cards_by_zone ON cards (zone, balance) WHERE balance > 0;
CREATE UNIQUE INDEX cards_by_lower ON cards (lower(holder));
DELETE FROM cards WHERE id % 50 = 0;
ALTER TABLE cards ADD COLUMN kind text DEFAULT 'adult';

CREATE TABLE keyless (what text, amount int);
INSERT INTO keyless VALUES ('twice', 1), ('twice', 1), (NULL, NULL);

CREATE TABLE before_renaming (id int PRIMARY KEY, dropped text, widened int);
INSERT INTO before_renaming VALUES (1, 'x', 10), (2, 'y', 20);
ALTER TABLE before_renaming DROP COLUMN dropped;
ALTER TABLE before_renaming ALTER COLUMN widened TYPE bigint;
ALTER TABLE before_renaming RENAME TO altered;
CREATE TABLE emptied (id int PRIMARY KEY);
INSERT INTO emptied VALUES (1), (2);
TRUNCATE emptied;
INSERT INTO emptied VALUES (3);
CREATE TABLE gone (id int PRIMARY KEY);
INSERT INTO gone VALUES (1);
DROP TABLE gone;

CREATE FUNCTION fee(amount int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT amount / 10';
CREATE FUNCTION fee(amount text) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT -1';
CREATE FUNCTION tap(card bigint, fare int DEFAULT 5) RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE remaining bigint;
BEGIN
  UPDATE cards SET balance = balance - fare WHERE id = card RETURNING balance INTO remaining;
  RETURN remaining;
END $$;
CREATE PROCEDURE top_up(card bigint, amount int) LANGUAGE sql AS 'UPDATE cards SET balance = balance + amount WHERE id = card';
CREATE TABLE charged (id int PRIMARY KEY, amount int DEFAULT fee(70));
INSERT INTO charged (id) VALUES (1);

CREATE ROLE readers;
CREATE ROLE gate LOGIN PASSWORD 'open sesame';
GRANT readers TO gate;
GRANT SELECT ON cards TO readers;

SET tidewater.next_name = 'early';
SELECT tap(1);
SELECT committed FROM tidewater.outcome('never');
