-- Tables for traffic that is unlike Ferrolink. Each script has its own, and check.sql audits them all.

CREATE TABLE branches (id int PRIMARY KEY, balance bigint NOT NULL);
CREATE TABLE tellers (id int PRIMARY KEY, balance bigint NOT NULL);
CREATE TABLE customers (id int PRIMARY KEY, balance bigint NOT NULL);
CREATE TABLE history (teller int, branch int, customer int, delta int, at timestamptz);
INSERT INTO branches SELECT i, 0 FROM generate_series(1, 3) i;
INSERT INTO tellers SELECT i, 0 FROM generate_series(1, 30) i;
INSERT INTO customers SELECT i, 0 FROM generate_series(1, 50000) i;

CREATE TABLE shops (id int PRIMARY KEY, last_order int NOT NULL);
CREATE TABLE orders (shop int, id int, buyer int NOT NULL, PRIMARY KEY (shop, id));
CREATE TABLE order_lines (shop int, order_id int, line int, item int NOT NULL, PRIMARY KEY (shop, order_id, line));
INSERT INTO shops SELECT i, 0 FROM generate_series(1, 4) i;
CREATE FUNCTION place_order(p_shop int, p_buyer int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
    v_order int;
BEGIN
    UPDATE shops SET last_order = last_order + 1 WHERE id = p_shop RETURNING last_order INTO v_order;
    INSERT INTO orders VALUES (p_shop, v_order, p_buyer);
    FOR i IN 1..3 LOOP
        INSERT INTO order_lines VALUES (p_shop, v_order, i, p_buyer * i % 1000);
    END LOOP;
    RETURN v_order;
END $$;

CREATE TABLE pools (id int PRIMARY KEY, amount bigint NOT NULL);
INSERT INTO pools SELECT i, 0 FROM generate_series(1, 6) i;

CREATE TABLE tariff (id int PRIMARY KEY, price int NOT NULL);
CREATE TABLE meters (id int PRIMARY KEY, owed bigint NOT NULL);
INSERT INTO tariff VALUES (1, 7);
INSERT INTO meters SELECT i, 0 FROM generate_series(1, 50000) i;

CREATE TABLE posts (id int PRIMARY KEY, likes int NOT NULL);
CREATE TABLE likes (id uuid PRIMARY KEY, post int NOT NULL);
INSERT INTO posts SELECT i, 0 FROM generate_series(0, 9999) i;

CREATE TABLE tags (id uuid PRIMARY KEY, name text NOT NULL UNIQUE, uses int NOT NULL);

CREATE TABLE bids (lot int, amount int, PRIMARY KEY (lot, amount));
CREATE TABLE seats (hall int, seat int, taken int NOT NULL, PRIMARY KEY (hall, seat));
INSERT INTO seats SELECT i / 100, i % 100, 0 FROM generate_series(0, 999) i;

CREATE TABLE tickets (id bigint PRIMARY KEY, buyer int NOT NULL);

CREATE TABLE jobs (queue int, id int, PRIMARY KEY (queue, id));
CREATE TABLE done (queue int, id int, worker int NOT NULL, PRIMARY KEY (queue, id));
INSERT INTO jobs SELECT i % 4, i / 4 FROM generate_series(0, 399999) i;
CREATE FUNCTION take_job(p_queue int, p_worker int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
    v_job int;
BEGIN
    SELECT id INTO STRICT v_job FROM jobs WHERE queue = p_queue ORDER BY id LIMIT 1 FOR UPDATE;
    DELETE FROM jobs WHERE queue = p_queue AND id = v_job;
    INSERT INTO done VALUES (p_queue, v_job, p_worker);
    RETURN v_job;
END $$;

CREATE TABLE batches (id int PRIMARY KEY, used int NOT NULL);
CREATE TABLE vouchers (id int PRIMARY KEY, holder int);
INSERT INTO batches SELECT i, 0 FROM generate_series(0, 3) i;
INSERT INTO vouchers SELECT i FROM generate_series(0, 399999) i;
CREATE FUNCTION issue_voucher(p_batch int, p_holder int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
    v_voucher int;
BEGIN
    UPDATE batches SET used = used + 1 WHERE id = p_batch RETURNING id * 100000 + used - 1 INTO v_voucher;
    UPDATE vouchers SET holder = p_holder WHERE id = v_voucher AND holder IS NULL;
    RETURN v_voucher;
END $$;

CREATE TABLE teams (id int PRIMARY KEY, score numeric NOT NULL);
CREATE INDEX ON teams (score);
CREATE TABLE goals (id uuid PRIMARY KEY, team int NOT NULL);
CREATE INDEX ON goals (team);
INSERT INTO teams SELECT i, 0 FROM generate_series(1, 10) i;

CREATE TABLE rooms (show int, seat int, guest int, PRIMARY KEY (show, seat));
INSERT INTO rooms SELECT i / 5000, i % 5000 FROM generate_series(0, 199999) i;
