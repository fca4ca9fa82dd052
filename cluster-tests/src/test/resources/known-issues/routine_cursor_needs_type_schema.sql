-- FETCH from a SECURITY DEFINER function's cursor gets 42501 if a column's type is in a schema that the client cannot use.
--
-- Trigger: no fault. The application's role can only call functions, and the tables and an enum are in a private schema.
-- Expected: the row, as in PostgreSQL 15.
-- Got: 42501, "permission denied for schema private".
-- Cause: CursorFunctions.buildQuery casts each column to its type by name, and the session resolves that name as the client.
-- Control: the first transaction, whose role is the owner.
CREATE SCHEMA private;
CREATE TYPE private.state AS ENUM ('open', 'paid');
CREATE TABLE private.invoice (id int PRIMARY KEY, state private.state);
INSERT INTO private.invoice VALUES (1, 'open');
CREATE FUNCTION open_invoices() RETURNS refcursor SECURITY DEFINER LANGUAGE plpgsql AS $$
DECLARE invoices CURSOR FOR SELECT * FROM private.invoice;
BEGIN
  OPEN invoices;
  RETURN invoices;
END $$;
CREATE ROLE cursor_reader;

BEGIN;
SELECT open_invoices();
FETCH ALL FROM invoices;
COMMIT;

SET ROLE cursor_reader;
BEGIN;
SELECT open_invoices();
FETCH ALL FROM invoices;
COMMIT;
