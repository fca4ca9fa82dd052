-- Orders ten items. Their keys ascend, so that two orders cannot deadlock.
\set warehouse random(1, :warehouses)
\set district random(1, 10)
\set customer random(1, 300)
\set first_item random_zipfian(1, 1000, 1.01)
\set item_step random(1, 1000)
BEGIN;
SELECT c.discount, c.last_name, w.tax FROM sales.customer c JOIN sales.warehouse w ON w.id = c.warehouse_id
    WHERE w.id = :warehouse AND c.district_id = :district AND c.id = :customer;
UPDATE sales.district SET next_order_id = next_order_id + 1 WHERE warehouse_id = :warehouse AND id = :district
    RETURNING next_order_id - 1 AS order_id, tax \gset
INSERT INTO sales.orders VALUES (:warehouse, :district, :order_id, :customer, now());
INSERT INTO sales.new_order VALUES (:warehouse, :district, :order_id);
INSERT INTO sales.order_line
    SELECT :warehouse, :district, :order_id, n + 1, i.id, 5, 5 * i.price
    FROM generate_series(0, 9) n JOIN sales.item i ON i.id = :first_item + n * :item_step;
UPDATE sales.stock SET quantity = quantity + CASE WHEN quantity < 15 THEN 86 ELSE -5 END, order_count = order_count + 1
    WHERE warehouse_id = :warehouse AND item_id = ANY (ARRAY(SELECT :first_item + n * :item_step FROM generate_series(0, 9) n))
    RETURNING item_id, quantity;
COMMIT;
