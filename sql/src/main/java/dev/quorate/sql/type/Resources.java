package dev.quorate.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Set;

/** Reads the text files that are packaged beside a class. */
public final class Resources {
  private Resources() {}

  public static String readText(Class<?> owner, String name) {
    try (InputStream input = Objects.requireNonNull(owner.getResourceAsStream(name), name)) {
      return new String(input.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static Set<String> readWords(Class<?> owner, String name) {
    return Set.of(readText(owner, name).strip().split("\\s+"));
  }
}
