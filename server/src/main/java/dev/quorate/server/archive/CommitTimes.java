package dev.quorate.server.archive;

import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.transaction.apply.Payload;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoUnit;
import java.util.Locale;

/** The times of commit records, in microseconds since the Unix epoch, and their text. */
public final class CommitTimes {
  private static final DateTimeFormatter OUTPUT_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSSSSX", Locale.ROOT)
          .withZone(ZoneOffset.UTC);
  private static final DateTimeFormatter INPUT_FORMAT =
      new DateTimeFormatterBuilder()
          .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
          .parseLenient()
          .appendOffset("+HH:mm", "Z")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private CommitTimes() {}

  /** Returns {@link Payload#NO_TIME} unless {@code event} is a commit record with a time. */
  static long getCommitMicros(LogEvent event) {
    return event.getStatus() == EventStatus.COMMITTED
        ? Payload.getCommitMicros(event.getPayload())
        : Payload.NO_TIME;
  }

  public static long toMicros(Instant time) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, time);
  }

  public static String formatTime(long micros) {
    return micros == Payload.NO_TIME
        ? "an unknown time"
        : OUTPUT_FORMAT.format(Instant.EPOCH.plus(micros, ChronoUnit.MICROS));
  }

  /**
   * Parses ISO 8601, or a {@code timestamptz} as psql prints it. The UTC offset is required, since
   * a restore must mean the same on every machine.
   */
  public static long parseTime(String text) {
    try {
      return toMicros(OffsetDateTime.parse(text.replaceFirst(" ", "T"), INPUT_FORMAT).toInstant());
    } catch (DateTimeParseException | ArithmeticException e) {
      throw new IllegalArgumentException(
          "'"
              + text
              + "' is not a time with a UTC offset, such as 2027-01-08T14:30:00Z or '2027-01-08 15:30:00+01'",
          e);
    }
  }
}
