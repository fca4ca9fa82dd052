package dev.quorate.server.simulation;

import dev.quorate.server.simulation.Operation.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Generates transactions on a few hot rows. Each seed has its own mix of statements. */
final class Workload {
  /** Accounts up to this ID are never deleted. */
  static final int PERMANENT_ACCOUNT_COUNT = 2;

  static final String SELECT_ACCOUNTS = "SELECT id, balance, coalesce(code, 0) FROM account";

  private static final int ACCOUNT_COUNT = 4;
  private static final int SLOT_COUNT = 3;
  private static final int DERIVED_KEY_KIND = 22;
  private static final int STATEMENT_KIND_COUNT = 25;

  /** The kinds below this number only read. */
  private static final int READ_KIND_COUNT = 6;

  /** The kinds below this number have the same effect at READ COMMITTED as at their commit. */
  private static final int READ_COMMITTED_KIND_COUNT = 15;

  private final SimulatedEventLoop loop;
  private final Random random;
  private final int[] weights;
  private final double readCommittedShare;
  private final double savepointShare;
  private final double cursorShare;
  private final double advisoryLockShare;
  private final double deferredCheckShare;
  private final double copyShare;
  private final double routineShare;
  private int transactionCount;
  private int entryCount;

  // These describe the transaction that is being generated.
  private String marker;
  private boolean needsMarkerRow;

  Workload(SimulatedEventLoop loop) {
    this.loop = loop;
    random = loop.random;
    weights =
        IntStream.range(0, STATEMENT_KIND_COUNT)
            .map(kind -> kind == 0 || random.nextBoolean() ? 1 << random.nextInt(4) : 0)
            .toArray();
    // Increments and inserts are what local execution is for.
    weights[9] += 8;
    weights[12] += 4;
    readCommittedShare = random.nextInt(3) * 0.15;
    savepointShare = random.nextInt(3) * 0.1;
    cursorShare = drawFeatureShare();
    advisoryLockShare = drawFeatureShare();
    deferredCheckShare = 2 * drawFeatureShare();
    copyShare = drawFeatureShare();
    routineShare = 3 * drawFeatureShare();
  }

  /** Most of these statements end local execution and replay, so half of the seeds omit each. */
  private double drawFeatureShare() {
    return random.nextBoolean() ? 0 : 0.05 * (1 + random.nextInt(4));
  }

  TransactionRecord generateTransaction() {
    marker = TransactionRecord.formatMarker(++transactionCount);
    needsMarkerRow = false;
    boolean isExplicit = loop.drawBoolean(0.75);
    boolean isReadCommitted = isExplicit && loop.drawBoolean(readCommittedShare);
    boolean onlyReads = loop.drawBoolean(0.15);
    int kindCount =
        onlyReads
            ? READ_KIND_COUNT
            : isReadCommitted ? READ_COMMITTED_KIND_COUNT : STATEMENT_KIND_COUNT;
    List<Operation> plan = new ArrayList<>();
    if (isExplicit) {
      String modes =
          (isReadCommitted ? " ISOLATION LEVEL READ COMMITTED" : "")
              + (onlyReads && loop.drawBoolean(0.3) ? " READ ONLY" : "");
      plan.add(Operation.createFixed(Kind.BEGIN, "BEGIN" + modes, "BEGIN"));
    }
    int statementCount = !isExplicit && loop.drawBoolean(0.7) ? 1 : 1 + random.nextInt(5);
    for (int index = 0; index < statementCount; index++) {
      if (isExplicit && loop.drawBoolean(savepointShare)) {
        plan.add(Operation.SAVEPOINT);
      }
      if (isExplicit) {
        addCursorStatement(plan);
      }
      if (!onlyReads && loop.drawBoolean(advisoryLockShare)) {
        plan.add(createAdvisoryLock(1 + random.nextInt(2)));
      }
      if (isExplicit && kindCount == STATEMENT_KIND_COUNT && loop.drawBoolean(deferredCheckShare)) {
        plan.add(generateSlotWrite());
      }
      if (loop.drawBoolean(routineShare)) {
        plan.add(generateRoutineCall(kindCount == STATEMENT_KIND_COUNT));
      }
      int kind = drawKind(kindCount);
      plan.add(generateStatement(kind, isReadCommitted));
      if (kind == DERIVED_KEY_KIND) {
        // The next statement may read that write, and the deletes keep the keys free.
        int id = 5 + random.nextInt(2);
        plan.add(createIncrement(id, 1));
        plan.addAll(loop.drawBoolean(0.5) ? List.of(createDelete(5), createDelete(6)) : List.of());
      }
      if (plan.contains(Operation.SAVEPOINT) && loop.drawBoolean(0.2)) {
        plan.add(Operation.ROLLBACK_TO_SAVEPOINT);
      }
    }
    if (needsMarkerRow) {
      plan.add(createEntryInsert(0, ""));
    }
    if (isExplicit) {
      plan.add(loop.drawBoolean(0.93) ? Operation.COMMIT : Operation.ROLLBACK);
    }
    return new TransactionRecord(marker, plan, isReadCommitted);
  }

  private void addCursorStatement(List<Operation> plan) {
    List<Kind> kinds = plan.stream().map(Operation::kind).toList();
    int declareIndex = kinds.indexOf(Kind.DECLARE_CURSOR);
    if (declareIndex < 0 && loop.drawBoolean(cursorShare)) {
      // A cursor with a volatile condition computes each row at its fetch.
      String condition = random.nextBoolean() ? " WHERE random() < 2" : "";
      plan.add(
          create(
              Kind.DECLARE_CURSOR,
              "DECLARE c CURSOR FOR " + SELECT_ACCOUNTS + condition + " ORDER BY id",
              ModelState::declareCursor));
    } else if (declareIndex >= 0 && !rollsBackPast(kinds.subList(declareIndex, kinds.size()))) {
      int rowLimit = 1 + random.nextInt(3);
      plan.add(
          create(Kind.FETCH, "FETCH " + rowLimit + " FROM c", state -> state.fetchRows(rowLimit)));
    }
  }

  /** Returns whether one of {@code kinds} rolls back to a savepoint that precedes all of them. */
  private static boolean rollsBackPast(List<Kind> kinds) {
    return kinds.stream()
        .takeWhile(kind -> kind != Kind.SAVEPOINT)
        .anyMatch(kind -> kind == Kind.ROLLBACK_TO_SAVEPOINT);
  }

  private static Operation createAdvisoryLock(int key) {
    return new Operation(
        Kind.ADVISORY_LOCK,
        key,
        "SELECT pg_advisory_xact_lock($1)",
        formatParameters(key),
        _ -> "D() C(SELECT 1)");
  }

  private Operation generateRoutineCall(boolean mayWrite) {
    int sourceId = 1 + random.nextInt(ACCOUNT_COUNT);
    int targetId = 1 + random.nextInt(ACCOUNT_COUNT);
    int sum = 1 + random.nextInt(4);
    return switch (mayWrite ? random.nextInt(4) : 0) {
      case 0 -> create(Kind.READ, "SELECT sum_balances()", state -> state.sumBalances(1));
      case 1 ->
          createUnmarked(
              "CALL copy_balance($1, $2, $3)",
              state -> {
                state.setBalance(targetId, 1 + state.getBalance(sourceId), false);
                return "C(CALL)";
              },
              sourceId,
              targetId,
              marker);
      default ->
          createUnmarked(
              "SELECT move_balance($1, $2, $3, $4)",
              state -> state.moveBalance(sourceId, targetId, sum),
              sourceId,
              targetId,
              sum,
              marker);
    };
  }

  private Operation generateSlotWrite() {
    int id = 1 + random.nextInt(SLOT_COUNT);
    if (loop.drawBoolean(0.3)) {
      return createUnmarked("DELETE FROM slot WHERE id = $1", state -> state.deleteSlot(id), id);
    }
    var slot = new ModelState.Slot(random.nextInt(2 * SLOT_COUNT), random.nextInt(SLOT_COUNT + 1));
    return create(
        Kind.OTHER_WRITE,
        "INSERT INTO slot VALUES ($1, $2, nullif($3, 0), $4) ON CONFLICT (id)"
            + " DO UPDATE SET rank = excluded.rank, parent_id = excluded.parent_id, writer = $4",
        state -> state.upsertSlot(id, slot),
        id,
        slot.rank(),
        slot.parentId(),
        marker);
  }

  private Operation createEntryCopy(int accountId) {
    int tag = ++entryCount;
    return new Operation(
        Kind.INSERT_ENTRY,
        tag,
        "COPY entry (tag, account_id, writer) FROM STDIN",
        List.of(),
        state -> state.insertEntry(tag, accountId).replace("INSERT 0", "COPY"),
        tag + "\t" + accountId + "\t" + marker + "\n");
  }

  private int drawKind(int kindCount) {
    int remainingWeight = random.nextInt(Arrays.stream(weights, 0, kindCount).sum());
    int kind = 0;
    while (remainingWeight >= weights[kind]) {
      remainingWeight -= weights[kind++];
    }
    return kind;
  }

  private Operation generateStatement(int kind, boolean isReadCommitted) {
    int id = 1 + random.nextInt(isReadCommitted ? PERMANENT_ACCOUNT_COUNT : ACCOUNT_COUNT);
    int removableId = ACCOUNT_COUNT - random.nextInt(ACCOUNT_COUNT - PERMANENT_ACCOUNT_COUNT);
    int permanentId = 1 + random.nextInt(PERMANENT_ACCOUNT_COUNT);
    int value = 1 + random.nextInt(ACCOUNT_COUNT);
    int change = random.nextInt(6) - 2;
    return switch (kind) {
      case 0 ->
          loop.drawBoolean(copyShare)
              ? create(
                  Kind.READ,
                  "COPY (SELECT id FROM account WHERE balance % 2 = 0) TO STDOUT",
                  state -> state.copyAccounts(account -> account.balance() % 2 == 0))
              : createSelect(Kind.READ, id, "");
      case 1 ->
          create(
              Kind.READ,
              SELECT_ACCOUNTS + " WHERE code = $1",
              state -> state.selectAccounts(account -> account.code() == value),
              value);
      case 2 ->
          create(
              Kind.READ,
              SELECT_ACCOUNTS + " WHERE balance % 4 = $1 ORDER BY id",
              state -> state.selectAccounts(account -> account.balance() % 4 == value - 1),
              value - 1);
      case 3 ->
          create(Kind.READ, "SELECT sum(balance) FROM account", state -> state.sumBalances(1));
      case 4 ->
          // Too long for an event loop, so it is handed over.
          create(
              Kind.READ,
              "SELECT sum(balance) FROM account, generate_series(1, 500)",
              state -> state.sumBalances(500));
      case 5 ->
          create(
              Kind.READ,
              "SELECT coalesce(sum(amount), 0) FROM entry WHERE account_id = $1",
              state -> state.sumEntries(id),
              id);
      case 6 ->
          createSelect(Kind.LOCKING_READ, id, random.nextBoolean() ? " FOR UPDATE" : " FOR SHARE");
      case 7 -> Operation.createFixed(Kind.REVEAL_ID, "SELECT pg_current_xact_id()", "SELECT 1");
      case 8 ->
          Operation.createFixed(Kind.READ_CURRVAL, "SELECT currval('entry_id_seq')", "SELECT 1");
      case 9 -> createIncrement(id, change);
      case 10 ->
          createUpdate(
              id,
              "balance = balance + $3 WHERE id = $1 RETURNING balance",
              state -> state.setBalance(id, state.getBalance(id) + change, true),
              change);
      case 11 -> createUpdate(id, "code = $3 WHERE id = $1", s -> s.setCode(id, value), value);
      case 12 -> loop.drawBoolean(copyShare) ? createEntryCopy(id) : createEntryInsert(id, "");
      case 13 -> createEntryInsert(id, " RETURNING id");
      case 14 ->
          createAccountInsert(
              id,
              " ON CONFLICT (id) DO UPDATE SET balance = account.balance + 1, writer = $2",
              state -> state.upsertAccount(id));
      case 15 ->
          createUpdate(
              id,
              "balance = balance - $3 WHERE id = $1 AND balance >= $3",
              state ->
                  state.getBalance(id) >= value
                      ? state.setBalance(id, state.getBalance(id) - value, false)
                      : "C(UPDATE 0)",
              value);
      case 16 ->
          createUpdate(
              id,
              "balance = 1 + coalesce((SELECT balance FROM account WHERE id = $3), 0) WHERE id = $1",
              state -> state.setBalance(id, 1 + state.getBalance(value), false),
              value);
      case 17 ->
          random.nextBoolean()
              ? createAccountInsert(removableId, "", s -> s.insertAccount(removableId, "E(23505)"))
              : createAccountInsert(
                  removableId,
                  " ON CONFLICT DO NOTHING",
                  state -> state.insertAccount(removableId, "C(INSERT 0 0)"));
      case 18 -> createDelete(loop.drawBoolean(0.5) ? removableId : 5 + random.nextInt(2));
      case 19 ->
          create(
              Kind.OTHER_WRITE,
              "UPDATE entry SET account_id = NULL, writer = $2 WHERE account_id = $1",
              state -> state.detachEntries(id),
              id,
              marker);
      case 20 ->
          create(
              Kind.OTHER_WRITE,
              "UPDATE account SET balance = balance + 1, writer = $2 WHERE balance % 4 = $1",
              state -> state.incrementBalances(value - 1),
              value - 1,
              marker);
      case 21 ->
          createUpdate(
              id,
              "stamps = concat(stamps, ' ', nextval('stamp')), balance = balance + $3 WHERE id = $1",
              state -> state.setBalance(id, state.getBalance(id) + 1, false),
              1);
      case DERIVED_KEY_KIND ->
          // The key that it writes depends on what it reads, but its reply does not.
          create(
              Kind.OTHER_WRITE,
              "INSERT INTO account SELECT 5 + balance % 2, 1, NULL, $2 FROM account WHERE id = $1",
              state -> state.insertAccount(5 + state.getBalance(permanentId) % 2, "E(23505)"),
              permanentId,
              marker);
      case 23 -> {
        // Its reply does not show whether it wrote.
        needsMarkerRow = true;
        yield create(
            Kind.OTHER_WRITE,
            "WITH u AS (UPDATE account SET writer = $2, balance = balance + 1"
                + " WHERE id = $1 AND balance % 2 = 0) SELECT 1",
            state -> {
              state.setBalance(id, state.getBalance(id) | 1, false);
              return "D(1) C(SELECT 1)";
            },
            id,
            marker);
      }
      default -> loop.drawBoolean(0.5) ? generateSchemaChange(value) : createEntryInsert(id, "");
    };
  }

  private Operation generateSchemaChange(int value) {
    String column = random.nextBoolean() ? "account_id" : "tag";
    return switch (random.nextInt(3)) {
      case 0 ->
          createUnmarked(
              "CREATE INDEX IF NOT EXISTS by_%1$s ON entry (%1$s)".formatted(column),
              _ -> "C(CREATE INDEX)");
      case 1 -> createUnmarked("DROP INDEX IF EXISTS by_" + column, _ -> "C(DROP INDEX)");
      default ->
          createUnmarked(
              "ALTER TABLE entry ALTER amount SET DEFAULT " + value,
              state -> {
                state.defaultAmount = value;
                return "C(ALTER TABLE)";
              });
    };
  }

  private static Operation createSelect(Kind kind, int id, String lockingClause) {
    return new Operation(
        kind,
        lockingClause.equals(" FOR UPDATE") ? id : 0,
        SELECT_ACCOUNTS + " WHERE id = $1" + lockingClause,
        formatParameters(id),
        state -> state.selectAccounts(account -> account.id() == id));
  }

  private Operation createIncrement(int id, int change) {
    return createUpdate(
        id,
        "balance = balance + $3 WHERE id = $1",
        state -> state.setBalance(id, state.getBalance(id) + change, false),
        change);
  }

  private Operation createDelete(int id) {
    return createUnmarked(
        "DELETE FROM account WHERE id = $1", state -> state.deleteAccount(id), id);
  }

  private Operation createUpdate(
      int id, String clauses, Function<ModelState, String> model, int argument) {
    return new Operation(
        Kind.UPDATE_ACCOUNT,
        id,
        "UPDATE account SET writer = $2, " + clauses,
        formatParameters(id, marker, argument),
        model);
  }

  private Operation createAccountInsert(
      int id, String conflictClause, Function<ModelState, String> model) {
    String sql = "INSERT INTO account VALUES ($1, 1, NULL, $2)" + conflictClause;
    return create(Kind.OTHER_WRITE, sql, model, id, marker);
  }

  private Operation createEntryInsert(int accountId, String returningClause) {
    int tag = ++entryCount;
    return new Operation(
        Kind.INSERT_ENTRY,
        tag,
        "INSERT INTO entry (tag, account_id, writer) VALUES ($1, nullif($2, 0), $3)"
            + returningClause,
        formatParameters(tag, accountId, marker),
        state -> state.insertEntry(tag, accountId));
  }

  /** Returns a write that leaves no marker in the log, so the transaction needs one that does. */
  private Operation createUnmarked(
      String sql, Function<ModelState, String> model, Object... parameters) {
    needsMarkerRow = true;
    return create(Kind.OTHER_WRITE, sql, model, parameters);
  }

  private static Operation create(
      Kind kind, String sql, Function<ModelState, String> model, Object... parameters) {
    return new Operation(kind, 0, sql, formatParameters(parameters), model);
  }

  private static List<String> formatParameters(Object... parameters) {
    return Arrays.stream(parameters).map(String::valueOf).toList();
  }
}
