-- The tables of purses.go. The judge takes their commits for those of another load.

DROP TABLE IF EXISTS checked_receipts, checked_purses, checked_till;

-- credits counts the large commits, each of which adds 1 to every balance. All other money has a receipt.
CREATE TABLE checked_purses (id int PRIMARY KEY, balance bigint NOT NULL, credits int NOT NULL, filler text) PARTITION BY RANGE (id);
CREATE TABLE checked_purses_low PARTITION OF checked_purses FOR VALUES FROM (0) TO (10000);
CREATE TABLE checked_purses_high PARTITION OF checked_purses DEFAULT;

CREATE TABLE checked_receipts (id bigserial PRIMARY KEY, amount int NOT NULL);

-- Every payment writes this row, so nodes learn to send them as calls.
CREATE TABLE checked_till (k int PRIMARY KEY, visits bigint NOT NULL);
INSERT INTO checked_till VALUES (1, 0);

CREATE OR REPLACE FUNCTION checked_pay(purse int, amount int) RETURNS boolean AS $$
BEGIN
    UPDATE checked_till SET visits = visits + 1 WHERE k = 1;
    UPDATE checked_purses SET balance = balance + amount WHERE id = purse AND balance + amount >= 0;
    IF FOUND THEN
        INSERT INTO checked_receipts (amount) VALUES (amount);
    END IF;
    RETURN FOUND;
END
$$ LANGUAGE plpgsql;
