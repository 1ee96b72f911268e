-- Wallets, the guard on their balances, and the function of the trigger that books a posting.

CREATE TABLE wallets (
    id        uuid PRIMARY KEY,
    owner     text NOT NULL UNIQUE,
    balance   numeric(18, 2) NOT NULL DEFAULT 0,
    overdraft numeric(18, 2) NOT NULL CHECK (overdraft >= 0),
    postings  bigint NOT NULL DEFAULT 0
);

CREATE FUNCTION guard_balance() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF NEW.balance < -NEW.overdraft THEN
        RAISE EXCEPTION '% would have %', NEW.owner, NEW.balance USING ERRCODE = '23514';
    END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER guard_balance BEFORE UPDATE ON wallets FOR EACH ROW EXECUTE FUNCTION guard_balance();

CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE wallets SET balance = balance + NEW.amount, postings = postings + 1 WHERE id = NEW.wallet
    RETURNING balance, postings INTO NEW.balance_after, NEW.place;
    RETURN NEW;
END $$;
