package dev.quorate.sql.error;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Set;

/**
 * Reads the lists of what PostgreSQL has and Quorate lacks, which get 0A000 and not "undefined".
 */
public final class UnsupportedNames {
  private UnsupportedNames() {}

  /** Returns the words of the resource unsupported.txt in the package of {@code owner}. */
  public static Set<String> readList(Class<?> owner) {
    try (InputStream input = Objects.requireNonNull(owner.getResourceAsStream("unsupported.txt"))) {
      return Set.of(new String(input.readAllBytes(), UTF_8).strip().split("\\s+"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
