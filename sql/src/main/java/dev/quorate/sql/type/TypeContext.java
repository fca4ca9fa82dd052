package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The session state that text input and output depend on. */
public interface TypeContext {
  /** UTC, the system clock and no catalog: for values that belong to no session. */
  TypeContext DEFAULT =
      new TypeContext() {
        @Override
        public ZoneId getTimeZone() {
          return ZoneOffset.UTC;
        }

        @Override
        public long getTransactionTimestamp() {
          return DateTimes.readClock();
        }
      };

  ZoneId getTimeZone();

  /** Returns the value of {@code now()}, in microseconds since 2000-01-01 UTC. */
  long getTransactionTimestamp();

  /** Returns the {@code extra_float_digits} setting. A positive value selects exact output. */
  default int getExtraFloatDigits() {
    return 1;
  }

  /**
   * Returns whether the cluster version is below 4. Indexes and generated columns store immutable
   * results, so a result that version 4 corrects must stay that of version 3 until then.
   */
  default boolean usesVersion3Results() {
    return false;
  }

  /**
   * Returns whether this evaluates the stored expressions of a table, such as its index keys. They
   * accept all input that a release accepted, so that no stored row becomes unusable.
   */
  default boolean isForStoredExpressions() {
    return false;
  }

  /** Returns {@code label}, or throws 55P04 if the current transaction added it to its type. */
  default EnumLabel requireCommitted(EnumLabel label) {
    return label;
  }

  /**
   * Returns the one of {@code labels} that the next enum input denotes, or null to use its name.
   */
  default @Nullable EnumLabel findFixedLabel(List<EnumLabel> labels) {
    return null;
  }

  /**
   * Throws if {@code value} violates a constraint of the domain {@code domainOid}. A context
   * without a catalog only converts values that have been checked.
   */
  default void checkDomain(int domainOid, @Nullable Object value) {}

  default DateStyle getDateStyle() {
    return DateStyle.DEFAULT;
  }

  /** Returns the {@code client_encoding} setting, which also applies to text in binary values. */
  default Encoding getClientEncoding() {
    return Encoding.UTF8;
  }

  /** Returns a context that formats dates and times in this time zone, and in the ISO style. */
  default TypeContext forIsoDates() {
    TypeContext source = this;
    return new TypeContext() {
      @Override
      public ZoneId getTimeZone() {
        return source.getTimeZone();
      }

      @Override
      public long getTransactionTimestamp() {
        return source.getTransactionTimestamp();
      }
    };
  }

  /** Returns a context for binary values whose text is in {@code encoding}. */
  default TypeContext withClientEncoding(Encoding encoding) {
    TypeContext source = this;
    return new TypeContext() {
      @Override
      public ZoneId getTimeZone() {
        return source.getTimeZone();
      }

      @Override
      public long getTransactionTimestamp() {
        return source.getTransactionTimestamp();
      }

      @Override
      public Encoding getClientEncoding() {
        return encoding;
      }
    };
  }

  /** Returns whether the {@code IntervalStyle} setting is iso_8601 instead of postgres. */
  default boolean hasIsoIntervalStyle() {
    return false;
  }

  /**
   * Returns the OID that {@code name} denotes as an {@code aliasType} such as regclass, or throws.
   */
  default long resolveObjectName(DataType aliasType, String name) {
    throw SqlException.unsupported(aliasType.getName() + " input outside a session");
  }

  /** Returns the name of {@code oid} as an {@code aliasType}, or null if no such object exists. */
  default @Nullable String findObjectName(DataType aliasType, long oid) {
    return null;
  }
}
