-- Order entry in the shape of TPC-C, with :warehouses warehouses and a tenth of its items and customers.
-- It is not an implementation of that benchmark, and its figures are not comparable with published ones.
SET client_min_messages = error;
DROP SCHEMA IF EXISTS sales CASCADE;
CREATE SCHEMA sales;
SET search_path = sales;

CREATE TABLE warehouse (id integer PRIMARY KEY, name text NOT NULL, tax numeric(4, 4) NOT NULL, revenue numeric(14, 2) NOT NULL);
CREATE TABLE district (
    warehouse_id integer REFERENCES warehouse, id integer, name text NOT NULL, tax numeric(4, 4) NOT NULL,
    revenue numeric(14, 2) NOT NULL, next_order_id integer NOT NULL, PRIMARY KEY (warehouse_id, id));
CREATE TABLE customer (
    warehouse_id integer, district_id integer, id integer, first_name text NOT NULL, last_name text NOT NULL,
    discount numeric(4, 4) NOT NULL, balance numeric(12, 2) NOT NULL, payment_count integer NOT NULL,
    delivery_count integer NOT NULL, note text NOT NULL,
    PRIMARY KEY (warehouse_id, district_id, id), FOREIGN KEY (warehouse_id, district_id) REFERENCES district);
CREATE INDEX ON customer (warehouse_id, district_id, last_name, first_name);
CREATE TABLE payment (
    warehouse_id integer NOT NULL, district_id integer NOT NULL, customer_id integer NOT NULL,
    paid_at timestamptz NOT NULL, amount numeric(6, 2) NOT NULL,
    FOREIGN KEY (warehouse_id, district_id, customer_id) REFERENCES customer);
CREATE TABLE item (id integer PRIMARY KEY, name text NOT NULL, price numeric(5, 2) NOT NULL);
CREATE TABLE stock (
    warehouse_id integer REFERENCES warehouse, item_id integer REFERENCES item, quantity integer NOT NULL,
    order_count integer NOT NULL, note text NOT NULL, PRIMARY KEY (warehouse_id, item_id));
CREATE TABLE orders (
    warehouse_id integer, district_id integer, id integer, customer_id integer NOT NULL,
    ordered_at timestamptz NOT NULL, carrier_id integer,
    PRIMARY KEY (warehouse_id, district_id, id), FOREIGN KEY (warehouse_id, district_id, customer_id) REFERENCES customer);
CREATE UNIQUE INDEX ON orders (warehouse_id, district_id, customer_id, id);
CREATE TABLE new_order (
    warehouse_id integer, district_id integer, order_id integer,
    PRIMARY KEY (warehouse_id, district_id, order_id), FOREIGN KEY (warehouse_id, district_id, order_id) REFERENCES orders);
CREATE TABLE order_line (
    warehouse_id integer, district_id integer, order_id integer, line_number integer, item_id integer NOT NULL,
    quantity integer NOT NULL, amount numeric(7, 2) NOT NULL, delivered_at timestamptz,
    PRIMARY KEY (warehouse_id, district_id, order_id, line_number),
    FOREIGN KEY (warehouse_id, district_id, order_id) REFERENCES orders, FOREIGN KEY (warehouse_id, item_id) REFERENCES stock);

INSERT INTO warehouse SELECT n, 'warehouse ' || n, 0.08, 0 FROM generate_series(1, :warehouses) n;
INSERT INTO district SELECT id, n, 'district ' || n, 0.02, 0, 301 FROM warehouse, generate_series(1, 10) n;
INSERT INTO customer
    SELECT warehouse_id, id, n, left(md5(n::text), 12), 'name ' || n % 100, n % 50 / 100.0, 0, 0, 0, repeat(md5(n::text), 10)
    FROM district, generate_series(1, 300) n;
INSERT INTO item SELECT n, 'item ' || md5(n::text), 1 + n * 7919 % 9900 / 100.0 FROM generate_series(1, 10000) n;
INSERT INTO stock SELECT w.id, i.id, 10 + i.id * 31 % 91, 0, repeat(i.name, 6) FROM warehouse w, item i;
INSERT INTO orders
    SELECT warehouse_id, id, n, 1 + n * 7 % 300, now(), CASE WHEN n <= 200 THEN 1 END FROM district, generate_series(1, 300) n;
INSERT INTO new_order SELECT warehouse_id, district_id, id FROM orders WHERE carrier_id IS NULL;
INSERT INTO order_line
    SELECT warehouse_id, district_id, id, n, 1 + (id * 7919 + n * 613) % 10000, 5, 50, CASE WHEN carrier_id = 1 THEN now() END
    FROM orders, generate_series(1, 10) n;
VACUUM ANALYZE warehouse, district, customer, item, stock, orders, new_order, order_line;
