-- Routines and triggers whose dump must restore in the right order.
CREATE SCHEMA ledger;
CREATE TYPE ledger.side AS ENUM ('debit', 'credit');
CREATE TYPE ledger.posting AS (account_id int, amount numeric);
CREATE FUNCTION ledger.sign_of(s ledger.side DEFAULT 'debit') RETURNS int IMMUTABLE STRICT
  RETURN CASE s WHEN 'debit' THEN -1 ELSE 1 END;
CREATE FUNCTION normalize_name(text) RETURNS text LANGUAGE sql IMMUTABLE PARALLEL SAFE AS 'SELECT lower($1)';
CREATE TABLE account (
  id int PRIMARY KEY,
  name text CHECK (normalize_name(name) <> ''),
  balance numeric NOT NULL DEFAULT ledger.sign_of() + 1);
CREATE UNIQUE INDEX account_name ON account (normalize_name(name));
CREATE TABLE audit (id serial, operation text, row_count int) PARTITION BY LIST (operation);
CREATE TABLE audit_all PARTITION OF audit DEFAULT;
CREATE FUNCTION list_accounts(minimum numeric = 0, VARIADIC names text[] = '{}') RETURNS SETOF account STABLE ROWS 10
  BEGIN ATOMIC SELECT id, name, balance FROM account WHERE balance >= minimum ORDER BY id; END;
CREATE VIEW solvent AS SELECT id, normalize_name(name) AS name FROM list_accounts();
CREATE FUNCTION ledger.post(p ledger.posting, OUT balance numeric, OUT note text) LANGUAGE plpgsql
  SECURITY DEFINER SET search_path = public, ledger SET lock_timeout = '5s' AS $$
BEGIN
  UPDATE account a SET balance = a.balance + p.amount WHERE id = p.account_id RETURNING a.balance INTO post.balance;
  note := 'it''s posted';
END $$;
CREATE PROCEDURE transfer(source int, target int, INOUT amount numeric) LANGUAGE plpgsql AS $$
BEGIN
  PERFORM ledger.post((source, -amount)), ledger.post((target, amount));
  amount := (SELECT balance FROM account WHERE id = target);
END $$;
CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO public.audit (operation, row_count) SELECT TG_OP || TG_ARGV[0], count(*) FROM changed;
  RETURN NULL;
END $$;
CREATE FUNCTION require_balance() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF (SELECT sum(balance) FROM public.account) <> 0 THEN RAISE 'unbalanced'; END IF;
  RETURN NEW;
END $$;
CREATE FUNCTION pass_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TRIGGER inserted AFTER INSERT ON account REFERENCING NEW TABLE AS changed EXECUTE FUNCTION record_change('!');
CREATE TRIGGER updated AFTER UPDATE ON account REFERENCING NEW TABLE AS changed EXECUTE FUNCTION record_change('');
CREATE CONSTRAINT TRIGGER balanced AFTER UPDATE OF balance ON account INITIALLY DEFERRED
  FOR EACH ROW WHEN (OLD.balance <> NEW.balance) EXECUTE FUNCTION require_balance();
CREATE TRIGGER passed BEFORE INSERT ON audit FOR EACH ROW EXECUTE FUNCTION pass_row();
CREATE TRIGGER instead INSTEAD OF INSERT ON solvent FOR EACH ROW EXECUTE FUNCTION pass_row();
ALTER TABLE audit_all DISABLE TRIGGER passed;
ALTER TABLE account ENABLE ALWAYS TRIGGER updated;
COMMENT ON FUNCTION ledger.post IS 'posts one amount';
COMMENT ON TRIGGER inserted ON account IS 'audits';
REVOKE ALL ON FUNCTION ledger.post FROM PUBLIC;
GRANT EXECUTE ON PROCEDURE transfer TO quorate_reader;
ALTER DEFAULT PRIVILEGES IN SCHEMA ledger GRANT EXECUTE ON FUNCTIONS TO quorate_reader;
INSERT INTO account VALUES (1, 'Ann'), (2, 'Bob');
