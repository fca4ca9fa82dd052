-- Records a payment by a customer who is looked up by name.
\set warehouse random(1, :warehouses)
\set district random(1, 10)
\set name_number random(0, 99)
\set amount random(1, 5000)
BEGIN;
UPDATE sales.warehouse SET revenue = revenue + :amount WHERE id = :warehouse;
SELECT name FROM sales.warehouse WHERE id = :warehouse;
UPDATE sales.district SET revenue = revenue + :amount WHERE warehouse_id = :warehouse AND id = :district RETURNING name;
SELECT id AS customer, first_name, balance FROM sales.customer
    WHERE warehouse_id = :warehouse AND district_id = :district AND last_name = 'name ' || :name_number
    ORDER BY first_name OFFSET 1 LIMIT 1 \gset
UPDATE sales.customer SET balance = balance - :amount, payment_count = payment_count + 1
    WHERE warehouse_id = :warehouse AND district_id = :district AND id = :customer;
INSERT INTO sales.payment VALUES (:warehouse, :district, :customer, now(), :amount);
COMMIT;
