-- OLD.xmin tells a history trigger whether its own transaction wrote the row.
CREATE TABLE price (id int PRIMARY KEY, amount int)
CREATE TABLE price_history (id int, amount int)
CREATE FUNCTION keep_history() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF OLD.xmin::text <> (txid_current() % (2^32)::bigint)::text THEN
    INSERT INTO price_history VALUES (OLD.*);
  END IF;
  RETURN coalesce(NEW, OLD);
END $$
CREATE TRIGGER history BEFORE INSERT OR UPDATE OR DELETE ON price FOR EACH ROW EXECUTE FUNCTION keep_history()
INSERT INTO price VALUES (1, 10), (2, 20)
  INSERT 0 2
BEGIN
UPDATE price SET amount = amount + 1 WHERE id = 1
  UPDATE 1
UPDATE price SET id = 4, amount = amount + 1 WHERE id = 1
  UPDATE 1
INSERT INTO price VALUES (3, 30)
  INSERT 0 1
SAVEPOINT undone
UPDATE price SET amount = 0 WHERE id = 2
  UPDATE 1
ROLLBACK TO undone
UPDATE price SET amount = amount + 1
  UPDATE 3
COMMIT
DELETE FROM price WHERE id = 4
  DELETE 1
SELECT * FROM price_history ORDER BY id, amount
  1|10
  2|20
  4|13
