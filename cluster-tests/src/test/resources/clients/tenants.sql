CREATE TABLE site_member (member name, site int);
CREATE TABLE stock (id int PRIMARY KEY, place int, amount int, cost int);
INSERT INTO site_member VALUES ('warehouse', 1);
INSERT INTO stock VALUES (1, 1, 10, 5), (2, 2, 20, 6);
ALTER TABLE stock ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY own ON stock
  USING (EXISTS (SELECT FROM site_member WHERE site = place AND member = current_user));
CREATE POLICY small ON stock AS RESTRICTIVE FOR UPDATE USING (true) WITH CHECK (amount < 100);
CREATE POLICY audit ON stock FOR SELECT TO pg_read_all_data USING (true);
COMMENT ON POLICY own ON stock IS 'One site';
ALTER TABLE stock RENAME place TO site;
CREATE VIEW available WITH (security_invoker = true, security_barrier = true) AS
  SELECT id, site, amount FROM stock WHERE amount > 0 WITH LOCAL CHECK OPTION;
ALTER VIEW available ALTER amount SET DEFAULT 7;
GRANT SELECT ON site_member TO PUBLIC;
GRANT SELECT (id, site, amount), UPDATE (amount) ON stock TO PUBLIC;
GRANT SELECT, UPDATE ON available TO PUBLIC;
