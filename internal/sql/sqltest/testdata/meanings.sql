-- Definitions whose meaning a dump could change.
CREATE FUNCTION tag(bigint) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT 'old' || $1 $$;
CREATE TABLE pass (
    sold date, n int CHECK (tag(n) LIKE 'old%'),
    valid_for interval DEFAULT interval '30' day, hours interval hour DEFAULT '2',
    expires timestamp GENERATED ALWAYS AS (sold + interval '1' year) STORED, tagged text GENERATED ALWAYS AS (tag(n)) STORED
);
CREATE TABLE rider (old int, id int PRIMARY KEY, name text);
CREATE TABLE trip (trip int PRIMARY KEY, id int, origin text, destination text);
INSERT INTO rider VALUES (0, 1, 'a'), (0, 2, 'b');
INSERT INTO trip VALUES (1, 1, 'north', 'south'), (2, 1, 'south', 'east');
CREATE VIEW way_back (origin, destination) AS SELECT destination, origin FROM trip ORDER BY origin;
CREATE VIEW on_top AS SELECT origin FROM way_back;
CREATE VIEW places (place, n) AS SELECT origin, 1 AS place FROM trip UNION SELECT destination, 2 FROM trip ORDER BY origin, place;
CREATE VIEW listed (a, b) AS VALUES (1, 'one');
CREATE VIEW joined (name, id) AS SELECT id, name FROM rider FULL JOIN trip USING (id) ORDER BY id;
CREATE VIEW trips AS SELECT r.id, r.name, count(t.id) FROM rider r LEFT JOIN trip t ON t.id = r.id GROUP BY r.id ORDER BY 1;
CREATE VIEW natural_join AS SELECT name, trip, tag(trip) FROM rider NATURAL JOIN trip ORDER BY trip;
CREATE VIEW aliased AS SELECT c FROM rider r (a, b, c) ORDER BY c;
CREATE FUNCTION busiest(least_trips int DEFAULT length(tag(1)) - 3) RETURNS text RETURN (SELECT max(name) FROM trips WHERE count >= least_trips);
CREATE FUNCTION riders() RETURNS bigint RETURN (SELECT count(*) FROM rider);
CREATE TABLE naming (r regclass DEFAULT 'trip', f regproc DEFAULT 'riders');
ALTER VIEW trips RENAME count TO taken;
ALTER TABLE trip ADD name text;
ALTER TABLE rider DROP old;
CREATE FUNCTION tag(int) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT 'new' || $1 $$;

-- What follows uses them.
INSERT INTO pass (sold, n) VALUES ('2027-01-04', 1) RETURNING *;
TABLE way_back;
TABLE on_top;
TABLE places;
TABLE listed;
TABLE joined;
TABLE trips;
TABLE natural_join;
TABLE aliased;
INSERT INTO naming DEFAULT VALUES RETURNING *;
SET search_path = '';
SELECT public.busiest(), public.riders();
