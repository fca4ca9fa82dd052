-- Adds a job, and marks the most urgent available one as taken.
\set priority random(0, 2)
INSERT INTO job (payload, priority) VALUES ('payload', :priority);
UPDATE job SET state = 'taken' WHERE id =
    (SELECT id FROM job WHERE state = 'available' ORDER BY priority, id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING payload;
