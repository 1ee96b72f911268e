-- Each tenant has a few pools of credit. What a move takes depends on what the pool holds, so it is no plain addition.

CREATE TABLE pools (
    tenant bigint,
    pool   int,
    level  bigint NOT NULL CHECK (level >= 0),
    uses   bigint NOT NULL DEFAULT 0,
    PRIMARY KEY (tenant, pool)
);

-- A move has the uses and the levels that it left in both pools.
CREATE TABLE moves (
    tenant     bigint,
    id         bigint,
    pool       int NOT NULL,
    to_tenant  bigint NOT NULL,
    to_pool    int NOT NULL,
    asked      bigint NOT NULL,
    moved      bigint NOT NULL,
    uses       bigint NOT NULL,
    level      bigint NOT NULL,
    to_uses    bigint NOT NULL,
    to_level   bigint NOT NULL,
    PRIMARY KEY (tenant, id)
);

-- move_credit moves what is asked, but never over half of what the pool holds. It returns the pool's new level.
CREATE FUNCTION move_credit(p_id bigint, p_tenant bigint, p_pool int, p_to_tenant bigint, p_to_pool int, p_asked bigint)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    v_moved    bigint := p_asked;
    v_uses     bigint;
    v_level    bigint;
    v_to_uses  bigint;
    v_to_level bigint;
BEGIN
    -- Lower key first, so that databases that lock cannot deadlock.
    IF p_to_tenant < p_tenant OR p_to_tenant = p_tenant AND p_to_pool < p_pool THEN
        PERFORM 1 FROM pools WHERE tenant = p_to_tenant AND pool = p_to_pool FOR UPDATE;
    END IF;
    SELECT uses + 1, level INTO STRICT v_uses, v_level FROM pools WHERE tenant = p_tenant AND pool = p_pool FOR UPDATE;
    IF v_moved > v_level / 2 THEN
        v_moved := v_level / 2;
    END IF;
    v_level := v_level - v_moved;

    UPDATE pools SET level = v_level, uses = v_uses WHERE tenant = p_tenant AND pool = p_pool;
    UPDATE pools SET level = level + v_moved, uses = uses + 1 WHERE tenant = p_to_tenant AND pool = p_to_pool
    RETURNING uses, level INTO STRICT v_to_uses, v_to_level;
    INSERT INTO moves VALUES (p_tenant, p_id, p_pool, p_to_tenant, p_to_pool, p_asked, v_moved, v_uses, v_level, v_to_uses, v_to_level);
    RETURN v_level;
END $$;
