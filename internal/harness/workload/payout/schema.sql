-- Money that leaves Ferrolink's fare accounts. Each row took its amount from each of its accounts.

CREATE TABLE payouts (
    id       bigint PRIMARY KEY,
    accounts bigint[] NOT NULL,
    amount   bigint NOT NULL
);

CREATE FUNCTION pay_out(p_id bigint, p_accounts bigint[], p_amount bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    UPDATE accounts SET balance = balance - p_amount WHERE id = ANY (p_accounts);
    INSERT INTO payouts VALUES (p_id, p_accounts, p_amount);
END $$;

CREATE FUNCTION pay_out_range(p_id bigint, p_accounts bigint[], p_amount bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    UPDATE accounts SET balance = balance - p_amount
     WHERE id BETWEEN p_accounts[1] AND p_accounts[cardinality(p_accounts)];
    INSERT INTO payouts VALUES (p_id, p_accounts, p_amount);
END $$;
