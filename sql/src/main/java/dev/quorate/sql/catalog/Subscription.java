package dev.quorate.sql.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A subscription to the publications of another server. Its tables and positions are in {@link
 * SubscriptionState}.
 *
 * @param revision changes with each statement that changes that state, so that workers read it
 *     again
 */
public record Subscription(
    int oid,
    String name,
    int ownerOid,
    boolean enabled,
    Source source,
    Options options,
    int revision)
    implements CatalogObject {

  /** The publisher. {@code connection} is a libpq connection string, and can have a password. */
  public record Source(String connection, List<String> publications) {
    @Override
    public String toString() {
      return "publications " + publications;
    }
  }

  /**
   * The parameters of {@code WITH}.
   *
   * @param streaming is only stored: the publisher always sends a transaction after its commit
   * @param synchronousCommit is only stored: a position is always confirmed after a quorum has it
   * @param runAsOwner whether changes run as the subscription's owner, and not as the table's
   */
  public record Options(
      @Nullable String slotName,
      boolean binary,
      boolean streaming,
      String synchronousCommit,
      boolean disableOnError,
      boolean runAsOwner) {}

  public Subscription withIdentity(String newName, int newOwnerOid) {
    return new Subscription(oid, newName, newOwnerOid, enabled, source, options, revision);
  }

  public Subscription withEnabled(boolean newEnabled) {
    return new Subscription(oid, name, ownerOid, newEnabled, source, options, revision);
  }

  public Subscription withSource(Source newSource) {
    return new Subscription(oid, name, ownerOid, enabled, newSource, options, revision);
  }

  public Subscription withOptions(Options newOptions) {
    return new Subscription(oid, name, ownerOid, enabled, source, newOptions, revision);
  }

  public Subscription withNextRevision() {
    return new Subscription(oid, name, ownerOid, enabled, source, options, revision + 1);
  }

  /** Returns whether a table copy that began under {@code other} is also valid under this. */
  public boolean hasSameDefinition(Subscription other) {
    return oid == other.oid
        && ownerOid == other.ownerOid
        && enabled == other.enabled
        && source.equals(other.source)
        && options.equals(other.options);
  }
}
