package dev.quorate.server;

import java.util.Objects;

/** The version of this build. */
public final class BuildVersion {
  /** From the jar's manifest, which classes that run from a build directory lack. */
  public static final String CURRENT =
      Objects.requireNonNullElse(
          BuildVersion.class.getPackage().getImplementationVersion(), "unknown");

  private BuildVersion() {}
}
