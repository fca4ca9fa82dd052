package dev.quorate.sql.runtime;

/**
 * The end of a statement's execution.
 *
 * @param command the command tag without its count, such as {@code INSERT 0}
 * @param rowCount the count, or -1 if the tag has none
 */
public record CommandResult(String command, long rowCount) {
  public static CommandResult of(String command) {
    return new CommandResult(command, -1);
  }

  public String getTag() {
    return rowCount < 0 ? command : command + " " + rowCount;
  }
}
