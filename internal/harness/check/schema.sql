-- The tables and functions of tidewater check. A list is its writers' ids, each after a space.

DROP TABLE IF EXISTS check_lists;
DROP TABLE IF EXISTS check_mirrors;
DROP TABLE IF EXISTS check_seats;
DROP TABLE IF EXISTS check_pairs;
DROP TABLE IF EXISTS check_turns;

CREATE TABLE check_lists (
    k     bigint PRIMARY KEY,
    grp   bigint NOT NULL,
    n     int    NOT NULL,
    items text   NOT NULL,
    spare int    NOT NULL DEFAULT 0 CHECK (spare >= 0)
);

-- One row for each mirrored list. Its key holds the list's length, so every append moves it.
CREATE TABLE check_mirrors (
    k     bigint,
    n     int,
    items text NOT NULL,
    PRIMARY KEY (k, n)
);

-- Rival claims to a seat are different rows, so only the unique index can keep them apart.
CREATE TABLE check_seats (
    claimant bigint PRIMARY KEY,
    seat     bigint NOT NULL UNIQUE
);

-- Two lists in one row. latest is the key of the one that was written last.
CREATE TABLE check_pairs (
    k      bigint PRIMARY KEY,
    latest bigint NOT NULL,
    first  text   NOT NULL DEFAULT '',
    second text   NOT NULL DEFAULT ''
);

-- Counts that are only ever read FOR UPDATE.
CREATE TABLE check_turns (k int PRIMARY KEY, n bigint NOT NULL);
INSERT INTO check_turns VALUES (1, 0), (2, 0), (3, 0);

CREATE OR REPLACE FUNCTION check_append(p_k bigint, p_id bigint) RETURNS text AS $$
DECLARE
    v_n     int;
    v_items text;
BEGIN
    UPDATE check_lists SET n = n + 1, items = items || ' ' || p_id::text WHERE k = p_k
        RETURNING n, items INTO v_n, v_items;
    IF NOT FOUND THEN
        v_n := 1;
        v_items := ' ' || p_id::text;
        INSERT INTO check_lists (k, grp, n, items) VALUES (p_k, p_k / 8, v_n, v_items);
    END IF;
    IF p_k % 4 = 1 THEN
        DELETE FROM check_mirrors WHERE k = p_k AND n = v_n - 1;
        INSERT INTO check_mirrors (k, n, items) VALUES (p_k, v_n, v_items);
    END IF;
    RETURN v_items;
END
$$ LANGUAGE plpgsql;

-- Declines, writing nothing, while the list is too short: a fare on a card that awaits its top-up.
CREATE OR REPLACE FUNCTION check_append_if(p_k bigint, p_id bigint, p_least int) RETURNS text AS $$
BEGIN
    PERFORM 1 FROM check_lists WHERE k = p_k AND n >= p_least;
    IF NOT FOUND THEN
        RETURN 'declined';
    END IF;
    RETURN check_append(p_k, p_id);
END
$$ LANGUAGE plpgsql;

CREATE OR REPLACE FUNCTION check_require(p_k bigint, p_least int) RETURNS text AS $$
DECLARE
    v_items text;
BEGIN
    SELECT items INTO v_items FROM check_lists WHERE k = p_k AND n >= p_least;
    IF NOT FOUND THEN
        RAISE EXCEPTION 'list % has fewer than % elements', p_k, p_least;
    END IF;
    RETURN v_items;
END
$$ LANGUAGE plpgsql;

-- Reads one list and appends to two others.
CREATE OR REPLACE FUNCTION check_three(p_read bigint, p_first bigint, p_second bigint, p_id bigint) RETURNS text AS $$
DECLARE
    v_read   text;
    v_first  text;
    v_second text;
BEGIN
    SELECT items INTO v_read FROM check_lists WHERE k = p_read;
    v_first := check_append(p_first, p_id);
    v_second := check_append(p_second, p_id);
    RETURN coalesce(v_read, '') || ';' || v_first || ';' || v_second;
END
$$ LANGUAGE plpgsql;
