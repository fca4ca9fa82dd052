-- One object of each kind in docs/types.md, in an order that a dump must change.
CREATE EXTENSION pgcrypto;
CREATE EXTENSION btree_gist;
CREATE FUNCTION is_currency(text) RETURNS boolean IMMUTABLE LANGUAGE sql AS 'SELECT length($1) = 3';
CREATE DOMAIN currency AS text NOT NULL DEFAULT 'EUR' CHECK (is_currency(VALUE));
CREATE DOMAIN cents AS numeric(12, 2);
ALTER DOMAIN cents ADD CONSTRAINT is_known CHECK (VALUE IS NOT NULL) NOT VALID;
CREATE TYPE amount AS (obsolete int, value cents, currency currency, note varchar(10));
ALTER TYPE amount DROP ATTRIBUTE obsolete;
CREATE TABLE stay (
    id int PRIMARY KEY,
    room int,
    during daterange,
    price amount DEFAULT ROW(1, 'EUR', NULL),
    paid_in currency,
    flags bit(3) DEFAULT B'001',
    details jsonb,
    tags text[],
    hash bytea GENERATED ALWAYS AS (digest(id::text, 'sha1')) STORED,
    EXCLUDE USING gist (during WITH &&, room WITH =) DEFERRABLE
);
CREATE INDEX ON stay USING gin (details jsonb_path_ops);
CREATE INDEX ON stay USING gin (tags);
CREATE INDEX ON stay USING brin (id);
CREATE TYPE band AS RANGE (subtype = float8);
CREATE TABLE audit (old_row stay, refunds amount[], rates band DEFAULT '[1,2)');
CREATE TYPE a_change AS (before stay, after stay);
CREATE MATERIALIZED VIEW revenue AS SELECT room, sum((price).value) AS total FROM stay GROUP BY room;
CREATE UNIQUE INDEX ON revenue (room);
CREATE MATERIALIZED VIEW best AS SELECT max(total) FROM revenue WITH NO DATA;
COMMENT ON TYPE amount IS 'Money';
COMMENT ON COLUMN amount.value IS 'Exact';
COMMENT ON DOMAIN currency IS 'ISO 4217';
COMMENT ON MATERIALIZED VIEW revenue IS 'By room';
INSERT INTO stay (id, room, during, price, details, tags) VALUES
    (1, 1, '[2027-01-01,2027-01-05)', (10.5, 'USD', 'a "b"'), '{"guests": 2}', '{late}'),
    (2, 1, '[2027-01-05,)', DEFAULT, NULL, NULL);
INSERT INTO audit SELECT stay, ARRAY[price] FROM stay;
REFRESH MATERIALIZED VIEW revenue;
REFRESH MATERIALIZED VIEW best;
