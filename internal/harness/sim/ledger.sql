-- A double-entry ledger, as applications write them. A column whose name begins with drawn_ has a value
-- from a sequence, a clock or chance, which the model cannot repeat. It follows payments.Wallets.

CREATE TABLE payments (
    id              uuid PRIMARY KEY,
    idempotency_key text NOT NULL UNIQUE,
    payer           uuid NOT NULL REFERENCES wallets,
    payee           uuid NOT NULL REFERENCES wallets,
    amount          numeric(18, 2) NOT NULL CHECK (amount > 0),
    drawn_token     uuid NOT NULL DEFAULT gen_random_uuid(),
    drawn_at        timestamptz NOT NULL DEFAULT clock_timestamp(),
    CHECK (payer <> payee)
);
CREATE INDEX payments_by_payer ON payments (payer, amount);

CREATE TABLE postings (
    drawn_id      bigserial PRIMARY KEY,
    payment       uuid NOT NULL REFERENCES payments,
    wallet        uuid NOT NULL REFERENCES wallets,
    amount        numeric(18, 2) NOT NULL,
    place         bigint NOT NULL,
    balance_after numeric(18, 2) NOT NULL,
    UNIQUE (wallet, place)
);
CREATE INDEX postings_by_payment ON postings (payment);

-- Invoices share no row but the turnover, so their commits commute.
CREATE TABLE invoices (
    drawn_id bigserial PRIMARY KEY,
    wallet   uuid NOT NULL REFERENCES wallets,
    amount   numeric(18, 2) NOT NULL,
    drawn_at timestamptz NOT NULL DEFAULT clock_timestamp()
);

CREATE TABLE turnover (
    id       int PRIMARY KEY,
    invoiced numeric NOT NULL,
    invoices bigint NOT NULL
);

CREATE TRIGGER book BEFORE INSERT ON postings FOR EACH ROW EXECUTE FUNCTION book();

-- Schema changes replace this.
CREATE FUNCTION surcharge() RETURNS numeric LANGUAGE plpgsql AS $$ BEGIN RETURN 0; END $$;

-- pay returns the payer's balance after the payment, also to a request that is repeated.
CREATE FUNCTION pay(p_id uuid, p_key text, p_payer uuid, p_payee uuid, p_amount numeric) RETURNS numeric
LANGUAGE plpgsql AS $$
DECLARE
    v_amount numeric := p_amount + surcharge();
BEGIN
    INSERT INTO payments (id, idempotency_key, payer, payee, amount) VALUES (p_id, p_key, p_payer, p_payee, v_amount)
    ON CONFLICT (idempotency_key) DO NOTHING;
    IF FOUND THEN
        INSERT INTO postings (payment, wallet, amount) VALUES (p_id, p_payer, -v_amount), (p_id, p_payee, v_amount);
    END IF;
    RETURN (SELECT o.balance_after FROM payments p JOIN postings o ON o.payment = p.id
             WHERE p.idempotency_key = p_key AND o.amount < 0);
END $$;

-- pay_what_fits halves the amount until the guard lets it pass.
CREATE FUNCTION pay_what_fits(p_id uuid, p_key text, p_payer uuid, p_payee uuid, p_amount numeric) RETURNS numeric
LANGUAGE plpgsql AS $$
BEGIN
    FOR i IN 1..3 LOOP
        BEGIN
            RETURN pay(p_id, p_key, p_payer, p_payee, p_amount);
        EXCEPTION WHEN check_violation THEN
            p_amount := round(p_amount / 2, 2);
        END;
    END LOOP;
    RETURN NULL;
END $$;

CREATE FUNCTION invoice(p_wallet uuid, p_amount numeric) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    v_id bigint;
BEGIN
    INSERT INTO invoices (wallet, amount) VALUES (p_wallet, p_amount) RETURNING drawn_id INTO v_id;
    UPDATE turnover SET invoiced = invoiced + p_amount, invoices = invoices + 1 WHERE id = 1;
    RETURN v_id;
END $$;

INSERT INTO turnover VALUES (1, 0, 0);
