package dev.quorate.server;

import java.util.Objects;

/** The version of this build. */
public final class Version {
  /** From the jar's manifest, which classes that run from a build directory lack. */
  public static final String CURRENT =
      Objects.requireNonNullElse(Version.class.getPackage().getImplementationVersion(), "unknown");

  private Version() {}
}
