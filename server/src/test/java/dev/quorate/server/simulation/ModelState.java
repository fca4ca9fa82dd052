package dev.quorate.server.simulation;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The serial model's database. Each method returns a reply, and changes nothing on an error. */
public final class ModelState {
  /** A {@code code} of 0 stands for NULL. */
  record Account(int id, int balance, int code) {}

  /** An {@code accountId} of 0 stands for NULL. */
  record Entry(int accountId, int amount) {}

  /** A {@code parentId} of 0 stands for NULL. */
  record Slot(int rank, int parentId) {}

  /** Stands for either error of a deferred constraint, since their order is unspecified. */
  static final String DEFERRED_VIOLATION = "E(23)";

  /** Each write stores the marker of its transaction in {@code writer}, to be found in the log. */
  public static final String SCHEMA =
      """
      CREATE TABLE account (
        id int PRIMARY KEY, balance int CHECK (balance >= 0), code int UNIQUE, writer text,
        stamps text);
      CREATE SEQUENCE stamp;
      CREATE TABLE entry (
        id serial PRIMARY KEY, tag int, account_id int REFERENCES account, amount int DEFAULT 1,
        writer text);
      CREATE TABLE slot (
        id int PRIMARY KEY, rank int UNIQUE DEFERRABLE INITIALLY DEFERRED,
        parent_id int REFERENCES slot DEFERRABLE INITIALLY DEFERRED, writer text);
      CREATE FUNCTION sum_balances() RETURNS int STABLE LANGUAGE plpgsql AS $$
      DECLARE total int := 0; each account;
      BEGIN
        FOR each IN SELECT * FROM account LOOP total := total + each.balance; END LOOP;
        RETURN total;
      END $$;
      CREATE FUNCTION move_balance(source int, target int, sum int, marker text) RETURNS boolean
      LANGUAGE plpgsql AS $$
      BEGIN
        UPDATE account SET balance = balance + sum, writer = marker WHERE id = target;
        UPDATE account SET balance = balance - sum, writer = marker WHERE id = source;
        RETURN FOUND;
      EXCEPTION WHEN check_violation THEN RETURN false;
      END $$;
      CREATE PROCEDURE copy_balance(source int, target int, marker text) LANGUAGE plpgsql AS $$
      DECLARE copied int;
      BEGIN
        SELECT balance INTO copied FROM account WHERE id = source;
        UPDATE account SET balance = 1 + coalesce(copied, 0), writer = marker WHERE id = target;
      END $$;
      INSERT INTO account VALUES (1, 3), (2, 3), (3, 3)\
      """;

  /** A trigger that changes no reply, unless a write has missed it or has fired it twice. */
  static final String TRIGGER_SCHEMA =
      """
      CREATE TABLE shadow (id int PRIMARY KEY, balance int);
      CREATE FUNCTION update_shadow() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN
        IF TG_OP = 'INSERT' THEN
          INSERT INTO shadow VALUES (NEW.id, NEW.balance);
        ELSIF TG_OP = 'DELETE' THEN
          DELETE FROM shadow WHERE id = OLD.id AND balance = OLD.balance;
        ELSE
          UPDATE shadow SET balance = balance + NEW.balance - OLD.balance
          WHERE id = OLD.id AND balance = OLD.balance;
        END IF;
        ASSERT FOUND;
        RETURN NULL;
      END $$;
      CREATE TRIGGER shadow AFTER INSERT OR UPDATE OR DELETE ON account
      FOR EACH ROW EXECUTE FUNCTION update_shadow();
      INSERT INTO shadow SELECT id, balance FROM account
      """;

  final Map<Integer, Account> accounts = new TreeMap<>();
  final Map<Integer, Entry> entriesByTag = new TreeMap<>();
  final Map<Integer, Slot> slots = new TreeMap<>();
  int defaultAmount = 1;

  /** Copies share it, because a rollback to a savepoint does not move a cursor. */
  private Queue<String> cursorRows;

  static ModelState createInitial() {
    ModelState state = new ModelState();
    List.of(1, 2, 3).forEach(id -> state.accounts.put(id, new Account(id, 3, 0)));
    return state;
  }

  ModelState copy() {
    ModelState copy = new ModelState();
    copy.accounts.putAll(accounts);
    copy.entriesByTag.putAll(entriesByTag);
    copy.slots.putAll(slots);
    copy.cursorRows = cursorRows;
    copy.defaultAmount = defaultAmount;
    return copy;
  }

  int getBalance(int id) {
    return accounts.containsKey(id) ? accounts.get(id).balance() : 0;
  }

  String selectAccounts(Predicate<Account> condition) {
    return formatRows(formatAccounts(condition));
  }

  private Stream<String> formatAccounts(Predicate<Account> condition) {
    return accounts.values().stream()
        .filter(condition)
        .map(account -> account.id() + "," + account.balance() + "," + account.code());
  }

  String copyAccounts(Predicate<Account> condition) {
    return "C(COPY " + formatAccounts(condition).count() + ")";
  }

  String declareCursor() {
    cursorRows = new ArrayDeque<>(formatAccounts(_ -> true).toList());
    return "C(DECLARE CURSOR)";
  }

  String fetchRows(int rowLimit) {
    return formatRows(
            Stream.generate(cursorRows::remove).limit(Math.min(rowLimit, cursorRows.size())))
        .replace("SELECT", "FETCH");
  }

  String selectSlots() {
    return formatRows(
        slots.entrySet().stream()
            .map(row ->
                row.getKey() + "," + row.getValue().rank() + "," + row.getValue().parentId()));
  }

  String upsertSlot(int id, Slot slot) {
    slots.put(id, slot);
    return "C(INSERT 0 1)";
  }

  String deleteSlot(int id) {
    return slots.remove(id) == null ? "C(DELETE 0)" : "C(DELETE 1)";
  }

  String checkDeferredConstraints() {
    boolean isValid =
        slots.values().stream().map(Slot::rank).distinct().count() == slots.size()
            && slots.values().stream()
                .allMatch(slot -> slot.parentId() == 0 || slots.containsKey(slot.parentId()));
    return isValid ? "C(COMMIT)" : DEFERRED_VIOLATION;
  }

  String selectEntries() {
    return formatRows(
        entriesByTag.entrySet().stream()
            .map(row ->
                row.getKey() + "," + row.getValue().accountId() + "," + row.getValue().amount()));
  }

  String sumBalances(int factor) {
    int sum = accounts.values().stream().mapToInt(Account::balance).sum();
    return formatRows(Stream.of(factor * sum));
  }

  String sumEntries(int accountId) {
    return formatRows(Stream.of(findEntries(accountId).mapToInt(Entry::amount).sum()));
  }

  String setBalance(int id, int balance, boolean returnsBalance) {
    Account account = accounts.get(id);
    if (account == null) {
      return "C(UPDATE 0)";
    }
    if (balance < 0) {
      return "E(23514)";
    }
    accounts.put(id, new Account(id, balance, account.code()));
    return (returnsBalance ? "D(" + balance + ") " : "") + "C(UPDATE 1)";
  }

  /** Is {@code SELECT move_balance(...)}, whose handler undoes the credit of a failed debit. */
  String moveBalance(int sourceId, int targetId, int sum) {
    int oldBalance = getBalance(targetId);
    setBalance(targetId, oldBalance + sum, false);
    String debit = setBalance(sourceId, getBalance(sourceId) - sum, false);
    if (debit.startsWith("E")) {
      setBalance(targetId, oldBalance, false);
    }
    return formatRows(Stream.of(debit.equals("C(UPDATE 1)") ? "t" : "f"));
  }

  String incrementBalances(int remainder) {
    List<Account> matches =
        accounts.values().stream().filter(account -> account.balance() % 4 == remainder).toList();
    matches.forEach(account -> setBalance(account.id(), account.balance() + 1, false));
    return "C(UPDATE " + matches.size() + ")";
  }

  String setCode(int id, int code) {
    if (!accounts.containsKey(id)) {
      return "C(UPDATE 0)";
    }
    if (accounts.values().stream().anyMatch(other -> other.id() != id && other.code() == code)) {
      return "E(23505)";
    }
    accounts.put(id, new Account(id, getBalance(id), code));
    return "C(UPDATE 1)";
  }

  String insertAccount(int id, String conflictReply) {
    return accounts.putIfAbsent(id, new Account(id, 1, 0)) == null
        ? "C(INSERT 0 1)"
        : conflictReply;
  }

  String upsertAccount(int id) {
    accounts.putIfAbsent(id, new Account(id, 0, 0));
    setBalance(id, getBalance(id) + 1, false);
    return "C(INSERT 0 1)";
  }

  String deleteAccount(int id) {
    if (findEntries(id).findAny().isPresent()) {
      return "E(23503)";
    }
    return accounts.remove(id) == null ? "C(DELETE 0)" : "C(DELETE 1)";
  }

  String insertEntry(int tag, int accountId) {
    if (accountId != 0 && !accounts.containsKey(accountId)) {
      return "E(23503)";
    }
    entriesByTag.put(tag, new Entry(accountId, defaultAmount));
    return "C(INSERT 0 1)";
  }

  String detachEntries(int accountId) {
    long rowCount = findEntries(accountId).count();
    entriesByTag.replaceAll(
        (_, entry) -> entry.accountId() == accountId ? new Entry(0, entry.amount()) : entry);
    return "C(UPDATE " + rowCount + ")";
  }

  static String formatRows(Stream<?> rows) {
    List<String> messages = rows.map(row -> "D(" + row + ") ").toList();
    return String.join("", messages) + "C(SELECT " + messages.size() + ")";
  }

  private Stream<Entry> findEntries(int accountId) {
    return entriesByTag.values().stream().filter(entry -> entry.accountId() == accountId);
  }
}
