-- Adds a job, and deletes the oldest one that is not locked.
INSERT INTO job (payload) VALUES ('payload');
DELETE FROM job WHERE id = (SELECT id FROM job ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING payload;
