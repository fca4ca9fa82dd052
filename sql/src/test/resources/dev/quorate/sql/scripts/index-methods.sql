CREATE EXTENSION btree_gin
CREATE TABLE event (id int PRIMARY KEY, tenant int, body jsonb, tags text[], created timestamptz)
INSERT INTO event SELECT n, n % 3, jsonb_build_object('kind', 'k' || n % 50, 'amount', n % 7, 'to', jsonb_build_array(jsonb_build_object('account', n % 11))) || CASE WHEN n % 100 = 0 THEN '{"flag": {}}'::jsonb ELSE '{}' END, ARRAY['t' || n % 20, 'u' || n % 30] FROM generate_series(1, 600) n
  INSERT 0 600
CREATE INDEX ON event USING gin (body)
CREATE INDEX ON event USING gin (tenant, tags)
CREATE INDEX CONCURRENTLY paths ON event USING gin ((body -> 'to') jsonb_path_ops) WHERE tenant = 1
CREATE INDEX ON event USING brin (created)
INSERT INTO event VALUES (601, 0, '"flag"', '{}'), (602, 0, '["flag", 1.0, null]', '{NULL,t1,t1}'), (603, NULL, NULL, NULL), (604, 1, '{}', '{{t1,a},{b,c}}')
  INSERT 0 4
SELECT id FROM event WHERE body @> '{"kind": "k7", "amount": 3.00}' ORDER BY id
  157
  507
SELECT id FROM event WHERE '{"to": [{"account": 4}], "kind": "k4"}' <@ body ORDER BY id
  4
  554
SELECT count(*) FROM event WHERE body @> '{}'
  601
SELECT count(*) FROM event WHERE body @> '{"flag": {}}'
  6
SELECT id FROM event WHERE body @> '"flag"' OR body @> '[1, null]' ORDER BY id
  601
  602
SELECT id FROM event WHERE body @> '1'
  602
SELECT id FROM event WHERE body ? 'flag' ORDER BY id
  100
  200
  300
  400
  500
  600
  601
  602
SELECT count(*) FROM event WHERE body ?| '{flag,kind,NULL}'
  602
SELECT count(*) FROM event WHERE body ?& '{flag,kind}'
  6
SELECT count(*) FROM event WHERE body ?& '{}'
  603
SELECT count(*) FROM event WHERE body = '{}'
  1
SELECT count(*) FROM event WHERE tenant = 1 AND body -> 'to' @> '[{"account": 2}]'
  18
SELECT count(*), sum(id) FROM event WHERE tags && '{t1,u1,u11,NULL}'
  52|15756
SELECT count(*), sum(id) FROM event WHERE tags @> '{t1}' AND tenant = 1
  11|3314
SELECT count(*) FROM event WHERE tags @> '{}'
  603
SELECT count(*) FROM event WHERE tags && '{}'
  0
SELECT count(*) FROM event WHERE tags <@ '{t1,u1}'
  11
SELECT count(*) FROM event WHERE tenant = 2
  200
SELECT tag, count(*) FROM unnest('{t2,u29,none}'::text[]) tag JOIN event ON tags @> ARRAY[tag] GROUP BY 1 ORDER BY 1
  t2|30
  u29|20
UPDATE event SET body = body || '{"kind": "k7"}', id = id + 1000 WHERE body @> '{"kind": "k8"}'
  UPDATE 12
UPDATE event SET tags = tags || '{u2}' WHERE tags && '{u1,u2}'
  UPDATE 40
DELETE FROM event WHERE body @> '{"amount": 3}'
  DELETE 86
SELECT count(*), sum(id) FROM event WHERE body @> '{"kind": "k7"}'
  20|15550
SELECT count(*) FROM event WHERE body @> '{"kind": "k8"}'
  0
ALTER TABLE event DROP CONSTRAINT event_pkey
SELECT count(*) FROM event WHERE tags @> '{u2}'
  34
SELECT indexname, replace(replace(replace(indexdef, '(', ''), ')', ''), '::text', '') FROM pg_indexes WHERE tablename = 'event' ORDER BY 1
  event_body_idx|CREATE INDEX event_body_idx ON public.event USING gin body
  event_created_idx|CREATE INDEX event_created_idx ON public.event USING brin created
  event_tenant_tags_idx|CREATE INDEX event_tenant_tags_idx ON public.event USING gin tenant, tags
  paths|CREATE INDEX paths ON public.event USING gin body -> 'to' jsonb_path_ops WHERE tenant = 1
SELECT relname, amname FROM pg_class JOIN pg_am a ON a.oid = relam WHERE relname LIKE 'event%' ORDER BY 1
  event|heap
  event_body_idx|gin
  event_created_idx|brin
  event_tenant_tags_idx|gin
CREATE UNIQUE INDEX ON event USING gin (body)
  ERROR 0A000
CREATE INDEX ON event USING gin (tags jsonb_path_ops)
  ERROR 42804
CREATE INDEX ON event USING brin (body)
  ERROR 42704
CREATE INDEX by_tenant ON event (tenant)
CLUSTER event USING by_tenant
CLUSTER event USING missing
  ERROR 42704
