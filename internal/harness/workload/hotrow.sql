-- One row that every request changes, by a function that branches on the row's value.
-- A tank is drawn down by 7 and refilled when it runs low, so the level follows from the draws.

CREATE TABLE tanks (
    id    int PRIMARY KEY,
    draws bigint NOT NULL,
    level bigint NOT NULL
);

-- draw returns the new count of draws times 1000, plus the new level.
CREATE FUNCTION draw(p_tank int) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
    v_draws bigint;
    v_level bigint;
BEGIN
    SELECT draws, level INTO STRICT v_draws, v_level FROM tanks WHERE id = p_tank FOR UPDATE;
    IF v_level < 7 THEN
        v_level := v_level + 1000;
    END IF;
    UPDATE tanks SET draws = v_draws + 1, level = v_level - 7 WHERE id = p_tank;
    RETURN (v_draws + 1) * 1000 + v_level - 7;
END $$;
