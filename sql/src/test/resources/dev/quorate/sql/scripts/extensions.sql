SELECT digest('a', 'sha1')
  ERROR 42883
CREATE SCHEMA tools
CREATE EXTENSION pgcrypto WITH SCHEMA tools
CREATE EXTENSION pgcrypto
  ERROR 42710
CREATE EXTENSION IF NOT EXISTS pgcrypto
CREATE EXTENSION "uuid-ossp" VERSION '1.1' CASCADE
CREATE EXTENSION btree_gin SCHEMA missing
  ERROR 3F000
COMMENT ON EXTENSION pgcrypto IS 'hashes'
SELECT extname, extversion, extnamespace::regnamespace FROM pg_extension WHERE extname <> 'plpgsql' ORDER BY 1
  pgcrypto|1.3|tools
  uuid-ossp|1.1|public
SELECT obj_description(oid, 'pg_extension') FROM pg_extension WHERE extname = 'pgcrypto'
  hashes
SELECT digest('a', 'sha1')
  ERROR 42883
SELECT a, md5(tools.digest('é', a)), md5(tools.digest('\x00ff'::bytea, a)), md5(tools.hmac('data', 'key', a)), md5(tools.hmac('\x01'::bytea, '', a)) FROM unnest('{md5,SHA1,sha224,sha256,sha384,sha512,sha3-256}'::text[]) a
  md5|9dd0f643ea169e4ddff0a72c81f0dd29|668a5ccc6dd8705201b14ff8b43776e7|618fa86d18701e2b3d57dddd7697e1a1|a7994f91057e82a80ba6d585ed115f6f
  SHA1|130e985a5a81eee16000f2677db452d8|51649d6f8451174cf4d1b9dd85d16bbc|d596d5e1e016c388d61e0b551d78fe5f|38da9ae1921fb2cad403e5ae5d3e2d1c
  sha224|ecffafb8602d3d20c100c951cc77258e|beedaa9e2458f008f1889dda65f61e96|fb89e51be6785c1783f1c1aa674afb97|c17bcfcd6738c6e85cb3f5a2ec0b8911
  sha256|e62a3e3a1860176c9d312ac930c40f44|8b33b5229fa0b5291b80892294cc08b7|77cb5b4db9a16a19c3efd2987479e1c3|841f2ed157c70bd633d76211cd3f8cc8
  sha384|d3e83421bccf97128eb4081fe0d85166|6dd2a610e7f1ff26c558cb4e9bc356d7|ca029f8a33593a14ef80963ce477ec02|3b712ed040fb4d3869a241f41db508db
  sha512|28168974b64d71cbfb3fb510af88c348|ef82ca6eaa3af97dcbe91feff670ebeb|84e46cfff1c65c643b4fa2666530c7a4|8b773e7537fa3c07035a4b1cd822b8da
  sha3-256|3b28f894e447f909ad4064b71586c910|32f38d917b582ede9fc3dd5ad0a99ee1|bdd0c1e7ff17ca21ae34831510ae300b|ad3a02137236708b1c351c65e4292426
SELECT tools.digest('a', 'none')
  ERROR 22023
SELECT length(tools.gen_random_bytes(1)), length(tools.gen_random_bytes(1024)), tools.gen_random_bytes(9) = tools.gen_random_bytes(9), pg_typeof(tools.gen_random_uuid())
  1|1024|f|uuid
SELECT tools.gen_random_bytes(0)
  ERROR 39000
SELECT uuid_nil(), uuid_ns_url(), uuid_ns_oid(), uuid_ns_x500(), uuid_generate_v3(uuid_ns_dns(), 'é'), uuid_generate_v5(name => 'é', namespace => uuid_ns_dns())
  00000000-0000-0000-0000-000000000000|6ba7b811-9dad-11d1-80b4-00c04fd430c8|6ba7b812-9dad-11d1-80b4-00c04fd430c8|6ba7b814-9dad-11d1-80b4-00c04fd430c8|3a356d77-46a8-3ec1-8205-b80596740632|ebfe0af8-3997-5ade-b634-ba92cf69f557
SELECT count(DISTINCT u), min(substr(u, 15, 1)), max(substr(u, 15, 1)), bool_and(abs(('x' || substr(u, 16, 3) || substr(u, 10, 4) || substr(u, 1, 8))::bit(60)::int8 / 1e7 - 12219292800 - extract(epoch FROM now())) < 600) FROM (SELECT uuid_generate_v1mc()::text AS u FROM generate_series(1, 100)) s
  100|1|1|t
CREATE TABLE document (body text, hash bytea GENERATED ALWAYS AS (tools.digest(body, 'sha256')) STORED, salt bytea DEFAULT tools.gen_random_bytes(4))
CREATE INDEX ON document (uuid_generate_v5(uuid_nil(), body))
INSERT INTO document VALUES ('a') RETURNING hash, length(salt)
  \xca978112ca1bbdcafac231b39a23dc4da786eff8147c4e72b9807785afee48bb|4
  INSERT 0 1
ALTER SCHEMA tools RENAME TO crypto
INSERT INTO document VALUES ('b') RETURNING hash
  \x3e23e8160039594a33894f6564e1b1348bbd7a0088d42c4acb73eeaed59c009d
  INSERT 0 1
DROP FUNCTION uuid_nil()
  ERROR 2BP01
DROP EXTENSION pgcrypto
  ERROR 2BP01
DROP SCHEMA crypto
  ERROR 2BP01
DROP SCHEMA crypto CASCADE
DROP EXTENSION "uuid-ossp" CASCADE
SELECT uuid_nil()
  ERROR 42883
SELECT * FROM document WHERE salt IS NULL
DROP EXTENSION pgcrypto
  ERROR 42704
DROP EXTENSION IF EXISTS pgcrypto
CREATE TABLE room (id int, EXCLUDE USING gist (id WITH =))
  ERROR 42704
CREATE ROLE installer
SET ROLE installer
CREATE EXTENSION btree_gist
  ERROR 42501
RESET ROLE
CREATE EXTENSION btree_gist
CREATE TABLE room (id int, EXCLUDE USING gist (id WITH =))
DROP EXTENSION btree_gist
  ERROR 2BP01
DROP EXTENSION btree_gist CASCADE
INSERT INTO room VALUES (1), (1)
  INSERT 0 2
DROP ROLE installer
