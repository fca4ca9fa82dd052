package dev.quorate.sql.ast;

import java.util.List;

/** The statements that only databases have. RENAME and OWNER are those of any object. */
public sealed interface DatabaseStatement extends DdlStatement.Extended {
  record Create(String name, List<Option> options) implements DatabaseStatement {}

  record SetOptions(String name, List<Option> options) implements DatabaseStatement {}

  /** With {@code forces}, the database's sessions are terminated. */
  record Drop(String name, boolean ifExists, boolean forces) implements DatabaseStatement {}

  @Override
  default String getCommand() {
    return switch (this) {
      case Create _ -> "CREATE DATABASE";
      case SetOptions _ -> "ALTER DATABASE";
      case Drop _ -> "DROP DATABASE";
    };
  }
}
