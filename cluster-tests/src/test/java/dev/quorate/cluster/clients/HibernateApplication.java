package dev.quorate.cluster.clients;

import jakarta.persistence.CascadeType;
import jakarta.persistence.Column;
import jakarta.persistence.Entity;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.LockModeType;
import jakarta.persistence.ManyToOne;
import jakarta.persistence.OneToMany;
import jakarta.persistence.Version;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.hibernate.Session;
import org.hibernate.SessionFactory;
import org.hibernate.cfg.Configuration;

/** Creates, updates and validates a schema through Hibernate, and reads and writes entities. */
final class HibernateApplication {
  @Entity(name = "Account")
  static class Account {
    @Id @GeneratedValue Long id;

    @Column(unique = true, nullable = false)
    String name;

    @Version int version;

    @OneToMany(mappedBy = "account", cascade = CascadeType.ALL)
    List<Entry> entries = new ArrayList<>();
  }

  @Entity(name = "Entry")
  static class Entry {
    @Id
    @GeneratedValue(strategy = GenerationType.IDENTITY)
    Long id;

    @ManyToOne Account account;
    BigDecimal amount;
    Instant bookedAt = Instant.parse("2027-01-02T03:04:05.678Z");
    UUID reference = new UUID(1, 2);
  }

  private HibernateApplication() {}

  static String runApplication(Endpoint endpoint) {
    Transcript transcript = new Transcript();
    try (SessionFactory factory = createFactory(endpoint, "update")) {
      factory.inTransaction(HibernateApplication::insertAccounts);
    }
    createFactory(endpoint, "update").close();
    try (SessionFactory factory = createFactory(endpoint, "validate")) {
      factory.inTransaction(session -> {
        session.find(Account.class, 1L, LockModeType.PESSIMISTIC_WRITE).name = "renamed";
        session.remove(session.find(Account.class, 2L));
      });
      factory.inTransaction(session -> queryAccounts(session, transcript));
    }
    return transcript.toString();
  }

  private static SessionFactory createFactory(Endpoint endpoint, String schemaAction) {
    return new Configuration()
        .addAnnotatedClass(Account.class)
        .addAnnotatedClass(Entry.class)
        .setProperty("jakarta.persistence.jdbc.url", endpoint.getJdbcUrl())
        .setProperty("hibernate.hbm2ddl.auto", schemaAction)
        .setProperty("hibernate.hbm2ddl.halt_on_error", "true")
        .setProperty("hibernate.jdbc.batch_size", "10")
        .buildSessionFactory();
  }

  private static void insertAccounts(Session session) {
    for (int number = 1; number <= 5; number++) {
      Account account = new Account();
      account.name = "account-" + number;
      for (int amount = 0; amount < number; amount++) {
        Entry entry = new Entry();
        entry.account = account;
        entry.amount = BigDecimal.valueOf(amount * 125L, 2);
        account.entries.add(entry);
      }
      session.persist(account);
    }
  }

  private static void queryAccounts(Session session, Transcript transcript) {
    session
        .createQuery(
            "select a.name, count(e), sum(e.amount) from Account a left join a.entries e where a.name like :pattern group by a.name order by a.name",
            Object[].class)
        .setParameter("pattern", "account%")
        .setFirstResult(1)
        .setMaxResults(2)
        .list()
        .forEach(transcript::addLine);
    for (Account account : session.findMultiple(Account.class, List.of(1L, 3L))) {
      Entry entry = account.entries.getFirst();
      transcript.addLine(
          account.name, account.version, account.entries.size(), entry.bookedAt, entry.reference);
    }
  }
}
