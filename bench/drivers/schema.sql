CREATE TABLE cards (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0));
INSERT INTO cards SELECT i, 1000000000 FROM generate_series(100001, 120000) i;
CREATE FUNCTION fare(card bigint, amount int) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE remaining bigint;
BEGIN
	UPDATE cards SET balance = balance - amount WHERE id = card RETURNING balance INTO remaining;
	RETURN remaining;
END $$;
