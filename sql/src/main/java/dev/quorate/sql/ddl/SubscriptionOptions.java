package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.Option;
import dev.quorate.sql.catalog.Subscription;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The parameters of one statement about a subscription. */
final class SubscriptionOptions {
  /** Those of {@link Subscription.Options}. */
  static final Set<String> STORED_NAMES =
      Set.of(
          "slot_name",
          "binary",
          "streaming",
          "synchronous_commit",
          "disable_on_error",
          "run_as_owner");

  private static final Set<String> COMMIT_LEVELS =
      Set.of(
          "local",
          "remote_write",
          "remote_apply",
          "on",
          "off",
          "true",
          "false",
          "yes",
          "no",
          "1",
          "0");
  private static final Pattern SLOT_NAME = Pattern.compile("[a-z0-9_]{1,63}");

  private final Map<String, Option> optionsByName = new HashMap<>();

  SubscriptionOptions(List<Option> options, Set<String> storedNames, String... otherNames) {
    for (Option option : options) {
      if (!storedNames.contains(option.name()) && !List.of(otherNames).contains(option.name())) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR,
            "unrecognized subscription parameter: \"" + option.name() + "\"");
      }
      if (optionsByName.put(option.name(), option) != null) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
      }
    }
  }

  boolean getBoolean(String name, boolean defaultValue) {
    Option option = optionsByName.get(name);
    return option == null ? defaultValue : option.getBoolean();
  }

  @Nullable String findText(String name) {
    Option option = optionsByName.get(name);
    return option == null ? null : option.getText();
  }

  /** Returns {@code old} with the parameters that the statement has. */
  Subscription.Options applyTo(Subscription.Options old) {
    String slotName = findText("slot_name");
    slotName = slotName == null ? old.slotName() : slotName.equals("none") ? null : slotName;
    if (slotName != null && !SLOT_NAME.matcher(slotName).matches()) {
      throw new SqlException(
              SqlState.INVALID_NAME, "replication slot name \"" + slotName + "\" is not valid")
          .with(
              SqlException.Field.HINT,
              "A slot name has 1 to 63 lower case letters, digits and underscores.");
    }
    String commitLevel = findText("synchronous_commit");
    if (commitLevel != null && !COMMIT_LEVELS.contains(commitLevel.toLowerCase(Locale.ROOT))) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value for parameter \"synchronous_commit\": \"" + commitLevel + "\"");
    }
    return new Subscription.Options(
        slotName,
        getBoolean("binary", old.binary()),
        getBoolean("streaming", old.streaming()),
        commitLevel == null ? old.synchronousCommit() : commitLevel,
        getBoolean("disable_on_error", old.disableOnError()),
        getBoolean("run_as_owner", old.runAsOwner()));
  }

  /** Throws unless each of {@code names} is false, or is absent and {@code mayBeAbsent}. */
  void requireFalse(String cause, boolean mayBeAbsent, String... names) {
    for (String name : names) {
      if (getBoolean(name, !mayBeAbsent)) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR,
            optionsByName.containsKey(name)
                ? cause + " and " + name + " = true are mutually exclusive options"
                : "subscription with " + cause + " must also set " + name + " = false");
      }
    }
  }
}
