package dev.quorate.server.session;

import dev.quorate.pgwire.BackendEncoder;
import dev.quorate.server.execution.ExecutionServices;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.settings.RoleReference;
import dev.quorate.sql.settings.Settings;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Writes a ParameterStatus message for each reported setting that has changed. */
final class ParameterReporter {
  private final Session session;
  private final boolean isAuthenticatedSuperuser;
  private final @Nullable WrapperReporter wrapperReporter;
  private @Nullable Settings reportedSettings;
  private @Nullable Boolean reportedSuperuser;

  ParameterReporter(Session session, boolean isAuthenticatedSuperuser) {
    this.session = session;
    this.isAuthenticatedSuperuser = isAuthenticatedSuperuser;
    wrapperReporter =
        session.state.getSettings().isWrapperSession() ? new WrapperReporter(session) : null;
  }

  /** The result never fails, and is complete at once unless the session has taken another role. */
  CompletableFuture<?> reportChanges() {
    if (wrapperReporter != null) {
      wrapperReporter.reportChanges();
    }
    Settings previous = reportedSettings;
    Settings current = session.state.getSettings();
    if (current == previous) {
      return Steps.DONE;
    }
    reportedSettings = current;
    Map<String, String> previousValues = previous == null ? Map.of() : previous.getReportedValues();
    current
        .getReportedValues()
        .forEach((name, value) -> {
          if (!value.equals(previousValues.get(name))) {
            BackendEncoder.writeParameterStatus(session.output.getBuffer(), name, value);
          }
        });
    RoleReference role = current.getEnvironment().currentUser();
    if (previous != null && role.equals(previous.getEnvironment().currentUser())) {
      return Steps.DONE;
    }
    // The value is only informative, so a node without a quorum leaves it as it is.
    return readIsSuperuser(current.getEnvironment())
        .thenAccept(this::reportSuperuser)
        .exceptionally(_ -> null);
  }

  private CompletableFuture<Boolean> readIsSuperuser(Settings.Environment environment) {
    if (environment.currentUser().equals(environment.authenticatedUser())) {
      return CompletableFuture.completedFuture(isAuthenticatedSuperuser);
    }
    ExecutionServices execution = session.services.execution();
    return execution.readCurrentData(
        session.eventLoop,
        reader -> {
          Role role = environment.currentUser().findIn(execution.engine().getCatalog(reader));
          return role != null && role.superuser();
        });
  }

  private void reportSuperuser(Boolean isSuperuser) {
    if (!isSuperuser.equals(reportedSuperuser)) {
      reportedSuperuser = isSuperuser;
      BackendEncoder.writeParameterStatus(
          session.output.getBuffer(), "is_superuser", isSuperuser ? "on" : "off");
    }
  }
}
