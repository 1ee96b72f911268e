CREATE TABLE kinds (
    id int PRIMARY KEY, yes boolean, small smallint, big bigint, exact numeric(12, 3), near double precision, words text, short varchar(5),
    padded char(4), bytes bytea, tag uuid, day date, plain timestamp, zoned timestamptz, span interval, doc jsonb, list bigint[]
);
INSERT INTO kinds VALUES
    (1, true, -7, 9007199254740993, 12.345, 0.1, 'naïve', 'abc', 'ab', '\x00ff', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '2026-02-28',
     '2026-02-28 01:02:03.456', '2026-02-28 01:02:03+02', '1 mon 2 days 03:04:05', '{"b": [1, 2.50], "a": null}', '{1,NULL,3}');
INSERT INTO kinds (id) VALUES (2);
CREATE INDEX by_exact ON kinds (exact DESC, day);
CREATE UNIQUE INDEX by_words ON kinds (lower(words)) WHERE yes;
CREATE INDEX by_time ON kinds (zoned, span, near, tag, padded);

CREATE TABLE pairs (name text, n numeric, amount int NOT NULL DEFAULT 5 CHECK (amount > 0), code text UNIQUE, PRIMARY KEY (name, n));
INSERT INTO pairs SELECT 'p' || i % 3, i / 4.0, i, 'c' || i FROM generate_series(1, 30) i;
ALTER TABLE pairs ADD COLUMN added text DEFAULT 'since';

CREATE TABLE keyless (note text);
INSERT INTO keyless VALUES ('same'), ('same');

CREATE FUNCTION bump(p_code text, p_by int DEFAULT 1) RETURNS int LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE result int;
BEGIN
    UPDATE pairs SET amount = amount + p_by WHERE code = p_code RETURNING amount INTO STRICT result;
    RETURN result;
END $$;

CREATE ROLE readers;
CREATE ROLE clerk LOGIN PASSWORD 'secret';
GRANT readers TO clerk;
GRANT SELECT ON pairs TO readers;
GRANT EXECUTE ON FUNCTION tidewater.status TO clerk;
