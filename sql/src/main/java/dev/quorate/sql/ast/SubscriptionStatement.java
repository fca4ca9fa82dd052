package dev.quorate.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that defines or names a subscription. */
public sealed interface SubscriptionStatement extends DdlStatement.Extended {
  String name();

  @Override
  default String getCommand() {
    return switch (this) {
      case Create _ -> "CREATE SUBSCRIPTION";
      case Drop _ -> "DROP SUBSCRIPTION";
      case Comment _ -> "COMMENT";
      default -> "ALTER SUBSCRIPTION";
    };
  }

  enum ListChange {
    SET,
    ADD,
    DROP
  }

  record Create(String name, String connection, List<String> publications, List<Option> options)
      implements SubscriptionStatement {}

  record SetConnection(String name, String connection) implements SubscriptionStatement {}

  record ChangePublications(
      String name, ListChange change, List<String> publications, List<Option> options)
      implements SubscriptionStatement {}

  record Refresh(String name, List<Option> options) implements SubscriptionStatement {}

  record SetEnabled(String name, boolean isEnabled) implements SubscriptionStatement {}

  record SetOptions(String name, List<Option> options) implements SubscriptionStatement {}

  record Skip(String name, List<Option> options) implements SubscriptionStatement {}

  record SetOwner(String name, String owner) implements SubscriptionStatement {}

  record Rename(String name, String newName) implements SubscriptionStatement {}

  record Drop(String name, boolean ifExists) implements SubscriptionStatement {}

  /** A null {@code text} removes the comment. */
  record Comment(String name, @Nullable String text) implements SubscriptionStatement {}
}
