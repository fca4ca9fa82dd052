ALTER TABLE entry ADD COLUMN currency char(3) NOT NULL DEFAULT 'EUR';
ALTER TABLE entry ADD PRIMARY KEY (id);
CREATE VIEW balance AS SELECT account_id, currency, sum(amount) AS amount FROM entry GROUP BY 1, 2;
