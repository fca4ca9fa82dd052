package dev.quorate.cluster.faults;

/** A query that returns 0 in every state that the clients can commit. */
enum Invariant {
  ROW_LOCKED_BALANCES(
      Promise.MUTUAL_EXCLUSION, "SELECT sum(balance) FROM wallet WHERE NOT is_advisory"),
  ADVISORY_LOCKED_BALANCES(
      Promise.MUTUAL_EXCLUSION, "SELECT sum(balance) FROM wallet WHERE is_advisory"),
  BOOKING_LIMIT(
      Promise.STRICT_SERIALIZABILITY,
      "SELECT count(*) - count(DISTINCT dock) FROM booking WHERE is_active"),
  UNIQUE_KEY(Promise.INTEGRITY, "SELECT count(*) - count(DISTINCT code) FROM parent"),
  FOREIGN_KEY(
      Promise.INTEGRITY,
      "SELECT count(*) FROM child WHERE parent_id NOT IN (SELECT id FROM parent)"),
  /** The first subquery reads the index, and the second the table. */
  SECONDARY_INDEX(
      Promise.INTEGRITY,
      """
      SELECT count(*) FROM wallet a
      WHERE (SELECT count(*) FROM wallet WHERE balance = a.balance)
        <> (SELECT count(*) FROM wallet WHERE balance + 0 = a.balance)
      """),
  STOCK_TOTAL(
      Promise.STRICT_SERIALIZABILITY,
      "SELECT count(*) FROM depot LEFT JOIN"
          + " (SELECT depot_id AS id, sum(weight) AS weight FROM shipment GROUP BY 1) s USING (id)"
          + " WHERE stock + coalesce(weight, 0) <> "
          + ShipmentTransactions.INITIAL_STOCK),
  STOCK_CHECK(Promise.INTEGRITY, "SELECT count(*) FROM depot WHERE stock < 0"),
  SHIPMENT_CODE(Promise.INTEGRITY, "SELECT count(*) - count(DISTINCT code) FROM shipment"),
  SHIPMENT_LABEL(
      Promise.INTEGRITY,
      """
      SELECT count(*) FROM shipment FULL JOIN label ON shipment_id = id
      WHERE shipment.code IS DISTINCT FROM label.code
      """),
  REPLACED_TABLE(
      Promise.ATOMIC_DDL,
      """
      SELECT (SELECT count(*) FROM replaced WHERE version = v.version) - v.row_count
      FROM replaced_version v
      """);

  final Promise promise;
  final String query;

  Invariant(Promise promise, String query) {
    this.promise = promise;
    this.query = query;
  }
}
