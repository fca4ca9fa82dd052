-- A schema with each kind of object that clients introspect.
CREATE TYPE shipment_state AS ENUM ('booked', 'in transit', 'delivered');
CREATE TABLE customer (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    name varchar(40) NOT NULL UNIQUE,
    country char(2) DEFAULT 'NL',
    credit numeric(12, 2) NOT NULL DEFAULT 0,
    created_at timestamptz(3) NOT NULL DEFAULT now()
);
CREATE TABLE shipment (
    id serial,
    leg smallint NOT NULL,
    customer_id bigint NOT NULL REFERENCES customer ON DELETE CASCADE,
    state shipment_state NOT NULL DEFAULT 'booked',
    quantity integer CHECK (quantity > 0 AND quantity < 1000),
    reference uuid,
    note text DEFAULT 'none',
    manifest jsonb,
    pallet_ids bigint[],
    fragile boolean DEFAULT false,
    PRIMARY KEY (id, leg)
);
CREATE TABLE scan (
    shipment_id integer,
    leg smallint,
    "Scanned At" timestamp,
    FOREIGN KEY (shipment_id, leg) REFERENCES shipment DEFERRABLE INITIALLY DEFERRED
);
CREATE INDEX shipment_by_customer ON shipment (customer_id, id DESC);
CREATE UNIQUE INDEX shipment_by_note ON shipment (lower(note)) WHERE quantity > 500;
CREATE VIEW large_shipment AS SELECT id, quantity FROM shipment WHERE quantity > 100;
CREATE SEQUENCE invoice_number INCREMENT 50 START 1000;
COMMENT ON TABLE customer IS 'Who pays';
COMMENT ON COLUMN customer.credit IS 'In euros';
