package dev.quorate.sql.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import org.junit.jupiter.api.Test;

class JoinEstimateTest extends DatabaseTest {
  @Test
  void indexLookupIsEstimatedFromGroupsSmallerThanABlock() {
    session.execute(
        """
        CREATE TABLE product (id int PRIMARY KEY, name text);
        CREATE TABLE item (id int PRIMARY KEY, product_id int);
        CREATE INDEX item_product ON item (product_id);
        INSERT INTO product SELECT n, 'product ' || n FROM generate_series(0, 199) n;
        INSERT INTO item SELECT n, n % 200 FROM generate_series(1, 30000) n
        """);
    database.getStorage().waitUntilApplied();
    database.getStorage().getDatabase().flush();
    session.execute("SET plan_cache_mode = force_custom_plan");

    assertThat(
            session.query(
                "EXPLAIN SELECT item.id FROM product JOIN item ON product_id = product.id WHERE name = 'product 7'"))
        .anyMatch(line -> line.contains("item_product") && line.contains("rows=150)"));
  }

  @Test
  void equalityIsHashedInsteadOfFilteringAnOpenRange() {
    session.execute(
        """
        CREATE TABLE customer (id int PRIMARY KEY, email text);
        INSERT INTO customer SELECT n, md5(n::text) FROM generate_series(1, 7000) n;
        SET plan_cache_mode = force_custom_plan
        """);
    database.getStorage().waitUntilApplied();

    assertThat(
            session.query(
                "EXPLAIN SELECT count(*) FROM customer a JOIN customer b ON a.email = b.email AND a.id < b.id"))
        .anyMatch(line -> line.contains("Hash Cond"))
        .noneMatch(line -> line.contains("Index Cond"));
  }
}
