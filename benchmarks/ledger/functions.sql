-- The statements of dispatch.sql and move.sql as functions, and an audit trail of the balances.
CREATE TABLE account_audit (
    id          bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    account_id  integer     NOT NULL,
    old_balance bigint      NOT NULL,
    new_balance bigint      NOT NULL,
    changed_by  text        NOT NULL,
    changed_at  timestamptz NOT NULL DEFAULT now()
);

CREATE FUNCTION audit_account() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO account_audit (account_id, old_balance, new_balance, changed_by)
        VALUES (NEW.id, OLD.balance, NEW.balance, current_user);
    RETURN NULL;
END $$;

CREATE TRIGGER audit AFTER UPDATE ON account FOR EACH ROW EXECUTE FUNCTION audit_account();

CREATE FUNCTION dispatch_shipment(origin integer, customer integer, service integer, item integer, units integer, nonce bigint)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    price bigint;
    new_id bigint;
BEGIN
    SELECT unit_rate * units INTO STRICT price FROM warehouse WHERE id = origin;
    INSERT INTO shipment (customer_id, location_id, sku, quantity, manifest)
        VALUES (customer, origin, item, units, rpad('ref=' || md5(nonce::text), 300, ';pallet,standard,dry'))
        RETURNING id INTO new_id;
    INSERT INTO shipment_event (shipment_id, event_number, warehouse_id, kind) VALUES (new_id, 1, origin, 'dispatched');
    INSERT INTO ledger_entry (shipment_id, leg, account_id, amount) VALUES (new_id, 1, customer, -price);
    INSERT INTO ledger_entry (shipment_id, leg, account_id, amount) VALUES (new_id, 2, service, price);
    UPDATE inventory SET on_hand = on_hand - units, staged = staged + units WHERE warehouse_id = origin AND sku = item;
    UPDATE account SET balance = balance - price WHERE id = customer;
    UPDATE account SET balance = balance + price WHERE id = service;
    RETURN new_id;
END $$;

CREATE FUNCTION move_shipment(moved_id bigint, destination integer) RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
    moved record;
    low_delta integer;
BEGIN
    SELECT location_id, sku, quantity, event_count + 1 AS event_number INTO STRICT moved
        FROM shipment WHERE id = moved_id FOR UPDATE;
    low_delta := CASE WHEN destination <= moved.location_id THEN moved.quantity ELSE -moved.quantity END;
    UPDATE shipment SET location_id = destination, event_count = moved.event_number WHERE id = moved_id;
    INSERT INTO shipment_event (shipment_id, event_number, warehouse_id, kind)
        VALUES (moved_id, moved.event_number, destination, 'moved');
    UPDATE inventory SET staged = staged + low_delta
        WHERE warehouse_id = least(moved.location_id, destination) AND sku = moved.sku;
    UPDATE inventory SET staged = staged - low_delta
        WHERE warehouse_id = greatest(moved.location_id, destination) AND sku = moved.sku;
    UPDATE warehouse SET scan_count = scan_count + 1 WHERE id = destination;
    RETURN moved.event_number;
END $$;

CREATE FUNCTION is_audit_complete() RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT (SELECT count(*) FROM account_audit) = 2 * (SELECT count(*) FROM shipment WHERE id > 1000000000000)
        AND (SELECT coalesce(sum(abs(new_balance - old_balance)), 0) FROM account_audit) = (SELECT sum(abs(balance)) FROM account)
$$;
