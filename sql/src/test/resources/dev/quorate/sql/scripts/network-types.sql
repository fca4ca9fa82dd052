-- inet and cidr
CREATE TABLE host (address inet PRIMARY KEY, network cidr)
INSERT INTO host SELECT a, a FROM unnest('{10.0.0.0/8,10.128.0.0/9,10.1.2.3/8,10.1.2.3,10.1.0.0/16,9.255.255.255,0.0.0.0/0,::,::1,::1.2.3.4,::ffff:1.2.3.4,2001:DB8:0:0:1:0:0:1/64,1:0:2:0:0:0:3:0,1:2:3:4:5:6:7:0,fe80::/10}'::inet[]) a
  INSERT 0 15
SELECT address, network, address::text, host(address), masklen(address), family(address), broadcast(address), netmask(address), network(address) FROM host ORDER BY address
  ERROR 42702
SELECT address FROM host WHERE address > '10.1.0.0/16' AND address < '::1' ORDER BY 1 DESC
  ::
  10.128.0.0/9
  10.1.2.3
SELECT address, address << '10/8', address <<= '10/8', address >> '10.1.2.3', address >>= '10.1.2.3', address && '10.1/16', address = network FROM host WHERE family(address) = 4 ORDER BY 1
  0.0.0.0/0|f|f|t|t|t|t
  9.255.255.255|f|f|f|f|f|t
  10.0.0.0/8|f|t|t|t|t|t
  10.1.2.3/8|f|t|t|t|t|f
  10.1.0.0/16|t|t|t|t|t|t
  10.1.2.3|t|t|f|t|t|t
  10.128.0.0/9|t|t|f|f|f|t
SELECT min(address), max(network), count(DISTINCT network), to_json(array_agg(network ORDER BY address) FILTER (WHERE masklen(address) < 9)) FROM host
  0.0.0.0/0|fe80::/10|14|["0.0.0.0/0","10.0.0.0/8","10.0.0.0/8"]
SELECT set_masklen('10.1.2.3'::inet, 16), set_masklen('10.1.2.3'::cidr, 16), set_masklen('::1/3'::inet, -1), text('1.2.3.4'::inet), '1.2.3.4'::cidr::text, pg_typeof(coalesce('10/8'::cidr, '::1'::inet))
  10.1.2.3/16|10.1.0.0/16|::1|1.2.3.4/32|1.2.3.4/32|inet
SELECT set_masklen('10.1.2.3'::inet, 33)
  ERROR 22023
SELECT '10'::cidr, '10.1'::cidr, '128'::cidr, '192.168'::cidr, '224'::cidr, '10.1.2/24'::inet
  10.0.0.0/8|10.1.0.0/16|128.0.0.0/16|192.168.0.0/24|224.0.0.0/4|10.1.2.0/24
INSERT INTO host VALUES ('10.1.2.3/32')
  ERROR 23505
SELECT '10.1.2.3/8'::cidr
  ERROR 22P02
SELECT '10.1.2'::inet
  ERROR 22P02
SELECT '10.1.2.256'::inet
  ERROR 22P02
SELECT '10.1.2.3/33'::inet
  ERROR 22P02
SELECT ' 10.1.2.3'::inet
  ERROR 22P02
SELECT '1::2::3'::inet
  ERROR 22P02
SELECT '::1/129'::inet
  ERROR 22P02
SELECT 'localhost'::inet
  ERROR 22P02
SELECT ''::inet
  ERROR 22P02
