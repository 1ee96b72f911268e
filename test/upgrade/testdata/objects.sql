-- What every release since 0f3ed47 can store.
CREATE TYPE mood AS ENUM ('sad', 'happy');
ALTER TYPE mood ADD VALUE 'calm' BEFORE 'happy';
CREATE SCHEMA depot AUTHORIZATION gate;
CREATE TABLE depot.more_types (m mood PRIMARY KEY, at time, host inet, net cidr, moods mood[]);
INSERT INTO depot.more_types VALUES ('happy', '23:59:59.5', '10.1.2.3/8', '2001:db8::/32', '{calm,sad}'), ('calm', '00:00', '::1', '10.0.0.0/8', NULL);

CREATE SEQUENCE tickets;
CREATE SEQUENCE countdown START 500 INCREMENT -5 MAXVALUE 500 MINVALUE -100000;
CREATE SEQUENCE small MAXVALUE 10;
CREATE SEQUENCE moved;
CREATE SEQUENCE unused START 42;
SELECT setval('moved', 7000), nextval('small'), nextval('small');
CREATE TABLE trips (
  id serial PRIMARY KEY, number bigint GENERATED ALWAYS AS IDENTITY UNIQUE, ticket bigint UNIQUE DEFAULT nextval('tickets'), down int UNIQUE DEFAULT nextval('countdown'),
  card bigint NOT NULL REFERENCES cards ON DELETE CASCADE, fare int, doubled int GENERATED ALWAYS AS (fare * 2) STORED);
CREATE INDEX ON trips (card);
CREATE TABLE seats (id int PRIMARY KEY, place int UNIQUE DEFERRABLE INITIALLY DEFERRED, tag text, UNIQUE NULLS NOT DISTINCT (tag));
INSERT INTO seats VALUES (1, 1, NULL), (2, 2, 'b');

CREATE TABLE audit (trip int PRIMARY KEY, fare int);
CREATE FUNCTION note_trip() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit VALUES (NEW.id, NEW.fare); RETURN NEW; END $$;
CREATE TRIGGER noted AFTER INSERT ON trips FOR EACH ROW EXECUTE FUNCTION note_trip();
INSERT INTO trips (card, fare) SELECT g, 10 * g FROM generate_series(1, 5) g;
CREATE VIEW fees AS SELECT card, sum(fee(fare)) AS fees FROM trips GROUP BY card;
CREATE VIEW high_fees AS SELECT * FROM fees WHERE fees > 2;
COMMENT ON TABLE trips IS 'one for each tap';

-- Format 4 computed such patterns otherwise.
CREATE TABLE words (id int PRIMARY KEY, word text);
CREATE INDEX words_plain ON words ((word ~ '^\w+$'));
INSERT INTO words VALUES (1, 'żółw'), (2, 'a b'), (3, 'ab');

ALTER ROLE gate SET search_path = depot, public;
ALTER ROLE gate SET statement_timeout = '45s';
CREATE DATABASE annex;
ALTER DATABASE annex SET timezone = 'Asia/Tokyo';
\connect annex
CREATE TABLE notes (id bigserial PRIMARY KEY, at timestamptz);
INSERT INTO notes (at) VALUES ('2024-01-01 00:00+00');
