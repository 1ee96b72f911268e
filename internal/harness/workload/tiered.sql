-- Ferrolink with numeric money and text keys, in which a fare's price depends on its account's balance: of each
-- 300.00 that an account takes, the second hundred has a rebate of 0.05 a fare, and the third of 0.10.
-- tap, top_up and transfer return the card's new balance, or -0.01 if they declined.

CREATE TABLE cards (
    id          text PRIMARY KEY,
    balance     numeric(16, 2) NOT NULL CHECK (balance >= 0),
    rides       bigint NOT NULL DEFAULT 0,
    inspections bigint NOT NULL DEFAULT 0,
    blocked     boolean NOT NULL DEFAULT false
);

CREATE TABLE accounts (
    id      text PRIMARY KEY,
    balance numeric(16, 2) NOT NULL DEFAULT 0
);

CREATE TABLE fares (
    id    int PRIMARY KEY,
    price numeric(16, 2) NOT NULL
);

CREATE TABLE gates (
    id         text PRIMARY KEY,
    fare_id    int NOT NULL,
    account_id text NOT NULL
);

CREATE TABLE entries (
    card_id       text,
    request_id    bigint,
    kind          text NOT NULL,
    amount        numeric(16, 2) NOT NULL, -- what the card gained; negative for a charge
    counterparty  text NOT NULL, -- an account, or the other card of a transfer
    balance_after numeric(16, 2) NOT NULL,
    takings       numeric(16, 2), -- for a tap, its account's balance before it
    PRIMARY KEY (card_id, request_id)
);

CREATE FUNCTION tap(p_request bigint, p_card text, p_gate text) RETURNS numeric
LANGUAGE plpgsql AS $$
DECLARE
    v_balance numeric;
    v_rides   bigint;
    v_blocked boolean;
    v_earlier numeric;
    v_fare    int;
    v_account text;
    v_takings numeric;
    v_price   numeric;
BEGIN
    SELECT balance, rides, blocked INTO STRICT v_balance, v_rides, v_blocked
      FROM cards WHERE id = p_card FOR UPDATE;
    SELECT balance_after INTO v_earlier FROM entries WHERE card_id = p_card AND request_id = p_request;
    IF FOUND THEN
        RETURN v_earlier;
    END IF;

    SELECT fare_id, account_id INTO STRICT v_fare, v_account FROM gates WHERE id = p_gate;
    SELECT price INTO STRICT v_price FROM fares WHERE id = v_fare;
    IF v_rides % 10 = 9 THEN
        v_price := v_price * 0.5; -- every tenth ride is half price
    END IF;
    SELECT balance INTO STRICT v_takings FROM accounts WHERE id = v_account FOR UPDATE;
    IF v_takings % 300 >= 200 THEN
        v_price := v_price - 0.10;
    ELSIF v_takings % 300 >= 100 THEN
        v_price := v_price - 0.05;
    END IF;
    IF v_blocked OR v_balance < v_price THEN
        RETURN -0.01;
    END IF;

    UPDATE cards SET balance = v_balance - v_price, rides = v_rides + 1 WHERE id = p_card;
    INSERT INTO entries VALUES (p_card, p_request, 'tap', -v_price, v_account, v_balance - v_price, v_takings);
    UPDATE accounts SET balance = balance + v_price WHERE id = v_account;
    RETURN v_balance - v_price;
END $$;

CREATE FUNCTION top_up(p_request bigint, p_card text, p_account text, p_amount numeric) RETURNS numeric
LANGUAGE plpgsql AS $$
DECLARE
    v_balance numeric;
    v_earlier numeric;
BEGIN
    IF p_amount <= 0 THEN
        RAISE EXCEPTION 'a top-up must be positive, not %', p_amount USING ERRCODE = '22023';
    END IF;
    SELECT balance INTO STRICT v_balance FROM cards WHERE id = p_card FOR UPDATE;
    SELECT balance_after INTO v_earlier FROM entries WHERE card_id = p_card AND request_id = p_request;
    IF FOUND THEN
        RETURN v_earlier;
    END IF;

    UPDATE cards SET balance = v_balance + p_amount WHERE id = p_card;
    INSERT INTO entries VALUES (p_card, p_request, 'top_up', p_amount, p_account, v_balance + p_amount);
    UPDATE accounts SET balance = balance - p_amount WHERE id = p_account;
    IF NOT FOUND THEN
        RAISE EXCEPTION 'no account %', p_account USING ERRCODE = '23503';
    END IF;
    RETURN v_balance + p_amount;
END $$;

CREATE FUNCTION transfer(p_request bigint, p_from text, p_to text, p_amount numeric) RETURNS numeric
LANGUAGE plpgsql AS $$
DECLARE
    v_balance numeric;
    v_earlier numeric;
BEGIN
    IF p_amount <= 0 OR p_from = p_to THEN
        RAISE EXCEPTION 'a transfer needs two cards and a positive amount' USING ERRCODE = '22023';
    END IF;
    -- Lower id first, so that databases that lock cannot deadlock.
    PERFORM 1 FROM cards WHERE id = least(p_from, p_to) FOR UPDATE;
    PERFORM 1 FROM cards WHERE id = greatest(p_from, p_to) FOR UPDATE;
    SELECT balance_after INTO v_earlier FROM entries WHERE card_id = p_from AND request_id = p_request;
    IF FOUND THEN
        RETURN v_earlier;
    END IF;

    UPDATE cards SET balance = balance - p_amount
     WHERE id = p_from AND balance >= p_amount AND NOT blocked
    RETURNING balance INTO v_balance;
    IF NOT FOUND THEN
        RETURN -0.01;
    END IF;
    UPDATE cards SET balance = balance + p_amount WHERE id = p_to;
    IF NOT FOUND THEN
        RAISE EXCEPTION 'no card %', p_to USING ERRCODE = '23503';
    END IF;
    INSERT INTO entries VALUES (p_from, p_request, 'transfer', -p_amount, p_to, v_balance);
    RETURN v_balance;
END $$;

CREATE FUNCTION inspect(p_card text, p_gate text) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
    v_balance numeric;
    v_fare    int;
    v_price   numeric;
BEGIN
    SELECT fare_id INTO STRICT v_fare FROM gates WHERE id = p_gate;
    SELECT price INTO STRICT v_price FROM fares WHERE id = v_fare;
    UPDATE cards SET inspections = inspections + 1 WHERE id = p_card RETURNING balance INTO STRICT v_balance;
    RETURN v_balance >= v_price;
END $$;
