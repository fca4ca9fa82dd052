package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The statements of a dump keep their meaning, and succeed in the order of pg_dump. */
class DumpStatementTest extends WireSessionTest {
  @Test
  void bodyPrecedesItsArbiterAndItsTrigger() throws IOException {
    String dump =
        """
        SET check_function_bodies = off;
        CREATE TABLE counter (id int, hit_count int);
        CREATE VIEW counter_id AS SELECT DISTINCT id FROM counter;
        CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE FUNCTION count_hit() RETURNS int BEGIN ATOMIC
          INSERT INTO counter_id VALUES (1);
          INSERT INTO counter VALUES (1, 1)
            ON CONFLICT (id) DO UPDATE SET hit_count = counter.hit_count + 1 RETURNING hit_count;
        END
        """;
    assertThat(client.query(dump)).doesNotContain("E(");
    assertThat(client.query("SELECT count_hit()")).contains("E(55000)");
    client.query(
        "CREATE TRIGGER skipped INSTEAD OF INSERT ON counter_id FOR EACH ROW EXECUTE FUNCTION skip_row()");
    assertThat(client.query("SELECT count_hit()")).contains("E(42P10)");
    client.query("ALTER TABLE counter ADD PRIMARY KEY (id)");
    assertThat(client.query("SELECT count_hit(); SELECT count_hit()")).contains("D(2)");
  }

  @Test
  void bodyDependsOnTheKeysThatItNeeds() throws IOException {
    client.query(
        """
        CREATE TABLE customer (id int PRIMARY KEY, name text);
        CREATE FUNCTION list_names() RETURNS SETOF text BEGIN ATOMIC SELECT name FROM customer GROUP BY id; END;
        CREATE FUNCTION list_ids() RETURNS SETOF int BEGIN ATOMIC SELECT id FROM customer GROUP BY id; END;
        CREATE FUNCTION add_customer() RETURNS void BEGIN ATOMIC
          INSERT INTO customer (id) VALUES (1) ON CONFLICT ON CONSTRAINT customer_pkey DO NOTHING;
        END
        """);
    String dependents =
        """
        SELECT objid::regproc::text FROM pg_depend
        WHERE classid = 'pg_proc'::regclass AND refclassid = 'pg_constraint'::regclass ORDER BY 1
        """;
    assertThat(client.query(dependents)).contains("T D(add_customer) D(list_names) C(");
  }

  @Test
  void bodyPrecedesTheGrantsOfAViewsOwner() throws IOException {
    String dump =
        """
        SET check_function_bodies = off;
        CREATE ROLE reports;
        CREATE TABLE shipment (id int);
        CREATE VIEW open_shipment AS SELECT id FROM shipment;
        ALTER VIEW open_shipment OWNER TO reports;
        CREATE FUNCTION count_open() RETURNS bigint RETURN (SELECT count(*) FROM open_shipment);
        CREATE FUNCTION clear_open() RETURNS void BEGIN ATOMIC DELETE FROM open_shipment; END
        """;
    assertThat(client.query(dump)).doesNotContain("E(");
    assertThat(client.query("SELECT count_open()")).contains("E(42501)");
    assertThat(client.query("SELECT clear_open()")).contains("E(42501)");
    client.query("GRANT SELECT ON shipment TO reports");
    assertThat(client.query("SELECT count_open()")).contains("D(0)");
  }

  @Test
  void castInFunctionSyntaxFollowsItsType() throws IOException {
    String definitions =
        """
        CREATE TYPE state AS ENUM ('open', 'done');
        CREATE TYPE address AS (state text);
        CREATE TABLE job (label text, place address, state state DEFAULT state('open'));
        CREATE VIEW report AS SELECT q.state, state(place) AS region
          FROM job, LATERAL (SELECT state(label) GROUP BY state(label)) q;
        CREATE FUNCTION get_last() RETURNS state RETURN state('done');
        INSERT INTO job VALUES ('done', ROW('Ohio'))
        """;
    assertThat(client.query(definitions)).doesNotContain("E(");
    assertThat(client.query("SELECT get_last(); DROP FUNCTION get_last")).contains("D(done)");
    assertThat(client.query("ALTER TYPE state RENAME TO phase; TABLE report"))
        .contains("D(done,Ohio)");
    assertThat(
            client.query(
                "SET search_path = ''; SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef"))
        .contains("D('open'::public.phase)");
  }

  @Test
  void replicaIdentityPrecedesTheIndexesOfPartitions() throws IOException {
    String dump =
        """
        CREATE TABLE scan (id int NOT NULL) PARTITION BY RANGE (id);
        CREATE TABLE scan_low PARTITION OF scan FOR VALUES FROM (0) TO (1000);
        CREATE UNIQUE INDEX scan_id ON ONLY scan (id);
        ALTER TABLE ONLY scan REPLICA IDENTITY USING INDEX scan_id;
        CREATE UNIQUE INDEX scan_low_id ON scan_low (id);
        ALTER INDEX scan_id ATTACH PARTITION scan_low_id;
        SELECT indexrelid::regclass FROM pg_index WHERE indisreplident AND indisvalid
        """;
    assertThat(client.query(dump)).contains("T D(scan_id) C(");
  }

  @Test
  void defaultKeepsUserFunctionWithBuiltInName() throws IOException {
    String sql =
        """
        CREATE SCHEMA app;
        CREATE FUNCTION app.uuid_generate_v4() RETURNS uuid RETURN NULL::uuid;
        CREATE TABLE token (
          own uuid DEFAULT app.uuid_generate_v4(), built_in uuid DEFAULT public.uuid_generate_v4());
        SET search_path = '';
        SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef
        WHERE adrelid = 'public.token'::regclass ORDER BY adnum
        """;
    assertThat(client.query(sql)).contains("T D(app.uuid_generate_v4()) D(gen_random_uuid()) C(");
  }
}
