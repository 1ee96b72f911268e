-- Items that are edited one at a time and repriced in batches. Each edit leaves an event in an outbox.

CREATE TABLE items (
    id         bigint PRIMARY KEY,
    category   int NOT NULL,
    score      bigint NOT NULL DEFAULT 0,
    version    bigint NOT NULL DEFAULT 0,
    attributes jsonb NOT NULL,
    updated_at timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX items_by_score ON items (category, score);

CREATE TABLE outbox (
    id      bigserial PRIMARY KEY,
    payload jsonb NOT NULL
);

-- edit_item returns the item's new version.
CREATE FUNCTION edit_item(p_request bigint, p_item bigint, p_points bigint) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
    v_version bigint;
BEGIN
    UPDATE items
       SET score = score + p_points, version = version + 1, updated_at = now(),
           attributes = jsonb_set(attributes, '{edited}', to_jsonb((attributes ->> 'edited')::bigint + p_points))
     WHERE id = p_item
    RETURNING version INTO STRICT v_version;
    INSERT INTO outbox (payload) VALUES (jsonb_build_object('request', p_request, 'item', p_item, 'version', v_version));
    RETURN v_version;
END $$;
