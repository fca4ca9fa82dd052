-- A shop with :orders orders, three items for each, and a tenth as many customers. The data is a
-- function of the row number, so every server holds the same rows. A few customers are very busy.
SET client_min_messages = error;
DROP TABLE IF EXISTS order_item, orders, customer, product, category;

CREATE TABLE category (id integer PRIMARY KEY, parent_id integer, name text NOT NULL);
CREATE TABLE product (
    id integer PRIMARY KEY, category_id integer NOT NULL, name text NOT NULL,
    price numeric(10, 2) NOT NULL, attributes jsonb NOT NULL);
CREATE TABLE customer (
    id integer PRIMARY KEY, email text NOT NULL, name text NOT NULL, country text NOT NULL,
    created_at timestamptz NOT NULL);
CREATE TABLE orders (
    id bigint PRIMARY KEY, customer_id integer NOT NULL, status text NOT NULL,
    total numeric(12, 2) NOT NULL, ordered_at timestamptz NOT NULL, coupon text, note text NOT NULL);
CREATE TABLE order_item (
    order_id bigint, line_number integer, product_id integer NOT NULL, quantity integer NOT NULL,
    price numeric(10, 2) NOT NULL, PRIMARY KEY (order_id, line_number));

INSERT INTO category SELECT n, nullif(n / 4, 0), 'category ' || n FROM generate_series(1, 200) n;
INSERT INTO product
    SELECT n, 1 + n * 37 % 200, 'product ' || md5(n::text), (n * 7919 % 50000) / 100.0,
        jsonb_build_object('color', (ARRAY['red', 'green', 'blue', 'black'])[1 + n % 4], 'weight', n % 97,
            'tags', jsonb_build_array('t' || n % 11, 'u' || n % 13))
    FROM generate_series(1, :orders / 50) n;
INSERT INTO customer
    SELECT n, left(md5(n::text), 12) || '@example.com', 'Customer ' || md5('name' || n), 'C' || n * n::bigint % 41,
        timestamptz '2020-01-01 00:00+00' + n * interval '7 minutes'
    FROM generate_series(1, :orders / 10) n;
INSERT INTO orders
    SELECT n, 1 + CASE WHEN n % 10 = 0 THEN n / 10 % 7 ELSE n * 48271 % 2147483647 % (:orders / 11) END,
        CASE WHEN n % 500 = 0 THEN 'open' WHEN n % 20 = 1 THEN 'returned' ELSE 'shipped' END,
        (n * 7907 % 100003) / 100.0, timestamptz '2024-01-01 00:00+00' + n * interval '1 minute',
        CASE WHEN n % 9 = 0 THEN 'coupon' || n % 1000 END, md5(n::text) || ' ' || md5('note' || n)
    FROM generate_series(1::bigint, :orders) n;
SELECT format($$INSERT INTO order_item
    SELECT n, line, 1 + (n * 16807 + line * 613) %% %s, 1 + (n + line) %% 5, (n * line * 31 %% 20011) / 100.0
    FROM generate_series(%s::bigint, %s) n, generate_series(1, 3) line$$, :orders / 50, start + 1, start + :orders / 4)
    FROM generate_series(0, :orders - 1, :orders / 4) start \gexec

CREATE UNIQUE INDEX customer_email ON customer (email);
CREATE INDEX product_category ON product (category_id);
CREATE INDEX orders_customer ON orders (customer_id, ordered_at);
CREATE INDEX orders_time ON orders (ordered_at);
CREATE INDEX orders_status ON orders (status);
CREATE INDEX order_item_product ON order_item (product_id);
VACUUM ANALYZE;
