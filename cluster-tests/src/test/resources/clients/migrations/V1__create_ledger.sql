CREATE TABLE account (id bigint PRIMARY KEY, name text NOT NULL);
CREATE TABLE entry (id bigint NOT NULL, account_id bigint REFERENCES account, amount numeric(12, 2));
CREATE INDEX entry_by_account ON entry (account_id);
INSERT INTO account VALUES (1, 'freight');
INSERT INTO entry VALUES (1, 1, 12.5), (2, 1, -2);
