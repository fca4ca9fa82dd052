package dev.quorate.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** Reads variables whose every byte matters, which the JVM's own decoding does not ensure. */
final class Environment {
  private static final Path RAW_VARIABLES = Path.of("/proc/self/environ");

  /** The JVM puts this for each byte that the locale's encoding lacks. */
  private static final String REPLACEMENT_CHARACTER = "\uFFFD";

  private Environment() {}

  /**
   * Returns the value of {@code name}, or an empty string. If the locale cannot decode it, the
   * process's own variable is read as UTF-8.
   */
  static String readExactly(Map<String, String> environment, String name) {
    String value = environment.getOrDefault(name, "");
    if (!value.contains(REPLACEMENT_CHARACTER)) {
      return value;
    }
    try {
      for (String entry : Files.readString(RAW_VARIABLES, ISO_8859_1).split("\0", -1)) {
        if (entry.startsWith(name + "=")) {
          value = new String(entry.substring(name.length() + 1).getBytes(ISO_8859_1), UTF_8);
          break;
        }
      }
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot read " + name + " from " + RAW_VARIABLES, e);
    }
    if (value.contains(REPLACEMENT_CHARACTER)) {
      throw new IllegalArgumentException(name + " is not valid UTF-8");
    }
    return value;
  }
}
