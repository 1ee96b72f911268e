-- A double-entry ledger. It follows wallets.sql.

CREATE TABLE payments (
    id              uuid PRIMARY KEY,
    idempotency_key text NOT NULL UNIQUE,
    payer           uuid NOT NULL REFERENCES wallets,
    payee           uuid NOT NULL REFERENCES wallets,
    amount          numeric(18, 2) NOT NULL CHECK (amount > 0),
    created_at      timestamptz NOT NULL DEFAULT now(),
    CHECK (payer <> payee)
);
CREATE INDEX payments_by_payer ON payments (payer, created_at);

-- A payment's postings sum to 0. A posting's place counts those of its wallet.
CREATE TABLE postings (
    payment       uuid REFERENCES payments,
    leg           int,
    wallet        uuid NOT NULL REFERENCES wallets,
    amount        numeric(18, 2) NOT NULL,
    place         bigint NOT NULL,
    balance_after numeric(18, 2) NOT NULL,
    PRIMARY KEY (payment, leg)
);
CREATE INDEX postings_by_wallet ON postings (wallet);
CREATE TRIGGER book BEFORE INSERT ON postings FOR EACH ROW EXECUTE FUNCTION book();

-- pay returns the payment's postings, also to a request that is repeated. The fee is 2%, and the payee bears it.
CREATE FUNCTION pay(p_id uuid, p_key text, p_payer uuid, p_payee uuid, p_fees uuid, p_amount numeric)
RETURNS TABLE (r_owner text, r_amount numeric, r_balance numeric)
LANGUAGE plpgsql AS $$
DECLARE
    v_fee numeric := round(p_amount * 0.02, 2);
BEGIN
    INSERT INTO payments (id, idempotency_key, payer, payee, amount) VALUES (p_id, p_key, p_payer, p_payee, p_amount)
    ON CONFLICT (idempotency_key) DO NOTHING;
    IF FOUND THEN
        INSERT INTO postings (payment, leg, wallet, amount)
        VALUES (p_id, 0, p_payer, -p_amount), (p_id, 1, p_payee, p_amount - v_fee), (p_id, 2, p_fees, v_fee);
    END IF;
    RETURN QUERY
    SELECT w.owner, o.amount, o.balance_after
      FROM payments p JOIN postings o ON o.payment = p.id JOIN wallets w ON w.id = o.wallet
     WHERE p.idempotency_key = p_key
     ORDER BY o.leg;
END $$;
