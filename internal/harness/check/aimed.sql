-- The tables of the aimed clients. The judge takes their commits for those of another load.

DROP TABLE IF EXISTS checked_tasks, checked_tally, checked_jobs, checked_sources, checked_copies, checked_duties, checked_charges;

-- The tasks with the names 1 to 50 never change. Others come and go behind them, which keeps their range busy.
CREATE TABLE checked_tasks (id bigint PRIMARY KEY, queue int NOT NULL, name bigint NOT NULL, UNIQUE (queue, name));
INSERT INTO checked_tasks SELECT g, 1, g FROM generate_series(1, 50) g;

-- A transaction that adds to this row is likely to be run again beside the adjudicator.
CREATE TABLE checked_tally (k int PRIMARY KEY, hits bigint NOT NULL);
INSERT INTO checked_tally VALUES (1, 0);

CREATE TABLE checked_jobs (id bigint PRIMARY KEY, queue bigint NOT NULL, urgency int NOT NULL);
CREATE INDEX ON checked_jobs (queue);

CREATE TABLE checked_sources (round bigint, k int, amount text NOT NULL, PRIMARY KEY (round, k));
CREATE TABLE checked_copies (round bigint, k int, PRIMARY KEY (round, k));
CREATE TABLE checked_duties (round bigint, k int, on_call bool NOT NULL, PRIMARY KEY (round, k));
CREATE TABLE checked_charges (name text PRIMARY KEY);

-- Its notices fill the node's buffer within a block that has a savepoint, and most of its calls roll back to that.
CREATE OR REPLACE FUNCTION checked_is_number(s text) RETURNS bool AS $$
BEGIN
    RAISE NOTICE '%', repeat(s, 200);
    RETURN s::int IS NOT NULL;
EXCEPTION WHEN invalid_text_representation THEN
    RETURN false;
END
$$ LANGUAGE plpgsql;

-- Changes the schema while the statement that calls it may be doing so too.
CREATE OR REPLACE FUNCTION checked_reload(stage text) RETURNS SETOF int AS $$
BEGIN
    EXECUTE 'TRUNCATE ' || stage;
    EXECUTE 'INSERT INTO ' || stage || ' VALUES (2)';
    RETURN NEXT 3;
END
$$ LANGUAGE plpgsql;

CREATE OR REPLACE FUNCTION checked_archive() RETURNS trigger AS $$
BEGIN
    EXECUTE 'CREATE TABLE ' || TG_TABLE_NAME || '_made AS SELECT 3 AS k';
    RETURN NULL;
END
$$ LANGUAGE plpgsql;
