package dev.quorate.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The secrets of peer traffic.
 *
 * @param own the one with which this node identifies itself
 * @param alsoAccepted those with which a peer may also identify itself, during a rotation
 */
public record ClusterSecrets(String own, List<String> alsoAccepted) {
  private static final int MIN_LENGTH = 16;

  /** Other lines are ignored, so that a comment never becomes a secret. */
  private static final String ACCEPTED_PREFIX = "accept ";

  public ClusterSecrets {
    checkLength(own);
    alsoAccepted.forEach(ClusterSecrets::checkLength);
  }

  static ClusterSecrets readFrom(Path file) {
    try {
      List<String> lines = Files.readAllLines(file);
      return new ClusterSecrets(
          lines.isEmpty() ? "" : lines.getFirst(),
          lines.stream()
              .skip(1)
              .filter(line -> line.startsWith(ACCEPTED_PREFIX))
              .map(line -> line.substring(ACCEPTED_PREFIX.length()))
              .toList());
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot read QUORATE_CLUSTER_SECRET_FILE: " + e, e);
    }
  }

  static void checkLength(String secret) {
    if (secret.length() < MIN_LENGTH) {
      throw new IllegalArgumentException(
          "QUORATE_CLUSTER_SECRET must have at least "
              + MIN_LENGTH
              + " characters; generate one with: openssl rand -hex 32");
    }
  }

  @Override
  public String toString() {
    return "ClusterSecrets[redacted]";
  }
}
