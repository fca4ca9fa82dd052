-- Two contended applications, written from the statements whose replies wait for real locks:
-- locking reads, RETURNING, upserts and savepoints.

CREATE TABLE product (id integer PRIMARY KEY, price integer NOT NULL, stock bigint NOT NULL CHECK (stock >= 0));
CREATE TABLE purchase (
    id          bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    customer_id integer NOT NULL,
    product_id  integer NOT NULL REFERENCES product,
    amount      integer NOT NULL
);
CREATE TABLE loyalty (customer_id integer PRIMARY KEY, points bigint NOT NULL);
CREATE TABLE category_sales (category integer PRIMARY KEY, amount bigint NOT NULL);
INSERT INTO product SELECT n, 100 + n % 900, 1000000000 FROM generate_series(1, 100000) AS n;

CREATE TABLE tenant (id integer PRIMARY KEY, credit bigint NOT NULL);
CREATE TABLE usage_event (request_id bigint PRIMARY KEY, tenant_id integer NOT NULL, units integer NOT NULL);
CREATE TABLE usage_total (tenant_id integer, meter integer, units bigint NOT NULL, PRIMARY KEY (tenant_id, meter));
CREATE TABLE credit_history (id bigserial PRIMARY KEY, tenant_id integer NOT NULL, credit bigint NOT NULL);
INSERT INTO tenant SELECT n, 0 FROM generate_series(1, 10000) AS n;
ANALYZE;
