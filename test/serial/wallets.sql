-- What TPC-C lacks: commutative updates that meet their bounds, and keys that follow from what was read.

CREATE TABLE wallets (
    id      int PRIMARY KEY,
    balance numeric(5, 2) NOT NULL CHECK (balance <= 60),
    points  int NOT NULL CHECK (points BETWEEN -40 AND 40),
    friend  int NOT NULL
);
INSERT INTO wallets SELECT i, 30, 0, i FROM generate_series(0, 59) i;

-- Pays a friend's friend, who may be another by the time that this commits, and makes a new friend.
CREATE FUNCTION pass_on(p_id int, p_friend int) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    v_to     int;
    v_points int;
BEGIN
    SELECT friend INTO STRICT v_to FROM wallets WHERE id = p_id;
    SELECT friend INTO STRICT v_to FROM wallets WHERE id = v_to;
    UPDATE wallets SET points = (points + p_friend) % 40 WHERE id = v_to RETURNING points INTO v_points;
    UPDATE wallets SET friend = p_friend WHERE id = p_id;
    RETURN v_to || ' ' || v_points;
END $$;

-- Tops up the poorest of six wallets.
CREATE FUNCTION share(p_from int) RETURNS int
LANGUAGE plpgsql AS $$
DECLARE
    v_poorest int;
BEGIN
    SELECT id INTO STRICT v_poorest FROM wallets WHERE id BETWEEN p_from AND p_from + 5 ORDER BY balance, id LIMIT 1;
    UPDATE wallets SET balance = balance + 0.25 WHERE id = v_poorest;
    RETURN v_poorest;
END $$;
