-- Delivers the ten oldest open orders of a district.
\set warehouse random(1, :warehouses)
\set district random(1, 10)
BEGIN;
WITH delivered AS (
    DELETE FROM sales.new_order WHERE warehouse_id = :warehouse AND district_id = :district AND order_id IN (
        SELECT order_id FROM sales.new_order WHERE warehouse_id = :warehouse AND district_id = :district
        ORDER BY order_id LIMIT 10 FOR UPDATE)
    RETURNING order_id)
SELECT coalesce(min(order_id), 0) AS first_order, coalesce(max(order_id), 0) AS last_order FROM delivered \gset
UPDATE sales.orders SET carrier_id = 2
    WHERE warehouse_id = :warehouse AND district_id = :district AND id BETWEEN :first_order AND :last_order;
UPDATE sales.order_line SET delivered_at = now()
    WHERE warehouse_id = :warehouse AND district_id = :district AND order_id BETWEEN :first_order AND :last_order;
UPDATE sales.customer c SET balance = balance + due.amount, delivery_count = delivery_count + 1
    FROM (SELECT o.customer_id, sum(l.amount) AS amount FROM sales.orders o
        JOIN sales.order_line l ON (l.warehouse_id, l.district_id, l.order_id) = (o.warehouse_id, o.district_id, o.id)
        WHERE o.warehouse_id = :warehouse AND o.district_id = :district AND o.id BETWEEN :first_order AND :last_order
        GROUP BY 1) due
    WHERE c.warehouse_id = :warehouse AND c.district_id = :district AND c.id = due.customer_id;
COMMIT;
