-- Counts the items of a district's last twenty orders whose stock is low.
\set warehouse random(1, :warehouses)
\set district random(1, 10)
\set threshold random(10, 20)
BEGIN;
SELECT next_order_id FROM sales.district WHERE warehouse_id = :warehouse AND id = :district \gset
SELECT count(DISTINCT s.item_id) FROM sales.order_line l, sales.stock s
    WHERE l.warehouse_id = :warehouse AND l.district_id = :district
        AND l.order_id < :next_order_id AND l.order_id >= :next_order_id - 20
        AND s.warehouse_id = :warehouse AND s.item_id = l.item_id AND s.quantity < :threshold;
COMMIT;
