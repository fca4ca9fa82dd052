-- Reads a customer's latest order.
\set warehouse random(1, :warehouses)
\set district random(1, 10)
\set customer random(1, 300)
BEGIN;
SELECT first_name, last_name, balance FROM sales.customer WHERE warehouse_id = :warehouse AND district_id = :district AND id = :customer;
SELECT id AS order_id, ordered_at FROM sales.orders
    WHERE warehouse_id = :warehouse AND district_id = :district AND customer_id = :customer ORDER BY id DESC LIMIT 1 \gset
SELECT item_id, quantity, amount, delivered_at FROM sales.order_line
    WHERE warehouse_id = :warehouse AND district_id = :district AND order_id = :order_id;
COMMIT;
