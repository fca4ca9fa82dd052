-- Views whose dump must restore after the objects that they read have changed.
SET timezone = 'Asia/Tokyo';
CREATE SEQUENCE ticket;
CREATE TABLE invoice (id int PRIMARY KEY, amount numeric, due timestamptz DEFAULT '2026-06-01');
CREATE TABLE payment (id int, paid numeric, CHECK ('ticket'::regclass IS NOT NULL));
INSERT INTO invoice VALUES (1, 100);
INSERT INTO payment VALUES (1, 40);
CREATE VIEW revenue (total) AS SELECT sum(amount) FROM invoice WHERE due = '2026-06-01';
CREATE VIEW settlement AS SELECT * FROM invoice NATURAL JOIN payment;
CREATE VIEW balance AS
    SELECT i.*, i.amount - sum(paid) AS owed FROM invoice i JOIN payment USING (id) GROUP BY i.id;
CREATE VIEW counter AS SELECT 'ticket'::regclass AS sequence_name, to_json(p) AS document FROM payment p;
ALTER TABLE invoice RENAME amount TO net_amount;
ALTER TABLE invoice ADD amount numeric DEFAULT 119, ADD paid numeric DEFAULT 0;
ALTER TABLE payment ADD net_amount numeric DEFAULT 5;
ALTER TABLE payment RENAME TO receipt;
ALTER SEQUENCE ticket RENAME TO voucher;
ALTER VIEW settlement RENAME paid TO received;
