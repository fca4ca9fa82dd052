-- A row that is deleted before its own check hides no conflict of a later row.
CREATE TABLE booking (id int PRIMARY KEY, during int4range, shift int, EXCLUDE USING gist (during WITH &&) DEFERRABLE)
INSERT INTO booking VALUES (1, '[0,100)')
  INSERT 0 1
CREATE FUNCTION reschedule() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO booking VALUES (NEW.id + 1, int4range(lower(NEW.during) + NEW.shift, upper(NEW.during) + NEW.shift)); DELETE FROM booking WHERE id = NEW.id; RETURN NULL; END $$
CREATE TRIGGER reschedules AFTER INSERT ON booking FOR EACH ROW WHEN (NEW.shift > 0) EXECUTE FUNCTION reschedule()
CREATE TRIGGER a_reschedules AFTER INSERT ON booking FOR EACH ROW WHEN (NEW.shift < 0) EXECUTE FUNCTION reschedule()
INSERT INTO booking VALUES (2, '[10,20)', 40)
  ERROR 23P01
INSERT INTO booking VALUES (2, '[210,220)', -200)
  ERROR 23P01
INSERT INTO booking VALUES (2, '[210,220)', 40)
  INSERT 0 1
SELECT during FROM booking ORDER BY 1
  [0,100)
  [250,260)
