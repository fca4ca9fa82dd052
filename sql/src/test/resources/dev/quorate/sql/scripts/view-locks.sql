-- Locking through a view needs UPDATE of the caller on the view, and of its owner on the table.
CREATE ROLE lock_clerk
CREATE ROLE lock_writer
CREATE TABLE account AS SELECT 1 AS id
  SELECT 1
CREATE VIEW visible AS SELECT * FROM account
CREATE VIEW borrowed AS SELECT * FROM account
ALTER VIEW borrowed OWNER TO lock_clerk
GRANT SELECT, UPDATE ON visible TO lock_clerk
GRANT SELECT ON account TO lock_clerk
GRANT SELECT ON visible TO lock_writer
GRANT SELECT, UPDATE ON account TO lock_writer
SELECT * FROM borrowed FOR UPDATE
  ERROR 42501
SET ROLE lock_clerk
SELECT * FROM visible FOR UPDATE
  1
SELECT * FROM (SELECT * FROM visible) v FOR SHARE
  1
SELECT * FROM visible, account FOR UPDATE
  ERROR 42501
SET ROLE lock_writer
SELECT * FROM visible FOR UPDATE
  ERROR 42501
SELECT * FROM visible, account FOR UPDATE OF account
  1|1
