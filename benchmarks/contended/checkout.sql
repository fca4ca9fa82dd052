-- Sells a product under its lock, and adds the sale to one of 20 category totals.
\set product CASE WHEN random(1, 100) <= 20 THEN random_zipfian(1, 100000, 1.01) ELSE random(1, 100000) END
\set customer random(1, 1000000)
\set category :product % 20
BEGIN;
SELECT price FROM product WHERE id = :product FOR NO KEY UPDATE \gset
UPDATE product SET stock = stock - 1 WHERE id = :product;
INSERT INTO purchase (customer_id, product_id, amount) VALUES (:customer, :product, :price) RETURNING id \gset
SAVEPOINT loyalty;
INSERT INTO loyalty VALUES (:customer, :price) ON CONFLICT (customer_id) DO UPDATE SET points = loyalty.points + excluded.points;
RELEASE SAVEPOINT loyalty;
INSERT INTO category_sales VALUES (:category, :price)
    ON CONFLICT (category) DO UPDATE SET amount = category_sales.amount + excluded.amount;
COMMIT;
