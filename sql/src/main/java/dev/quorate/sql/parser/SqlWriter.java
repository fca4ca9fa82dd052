package dev.quorate.sql.parser;

import java.util.List;
import java.util.function.Consumer;

/** The output of the printers. */
final class SqlWriter {
  private final StringBuilder text = new StringBuilder();
  private final boolean parenthesizesOperations;

  SqlWriter(boolean parenthesizesOperations) {
    this.parenthesizesOperations = parenthesizesOperations;
  }

  boolean parenthesizesOperations() {
    return parenthesizesOperations;
  }

  void write(String... parts) {
    for (String part : parts) {
      text.append(part);
    }
  }

  void writeIf(boolean condition, String part) {
    if (condition) {
      text.append(part);
    }
  }

  /** Writes the keywords that are the name of {@code constant}. */
  void writeKeywords(Enum<?> constant) {
    text.append(constant.name().replace('_', ' '));
  }

  /** Writes nothing if {@code elements} is empty. */
  <T> void writeList(String prefix, List<T> elements, Consumer<T> printer, String suffix) {
    for (int i = 0; i < elements.size(); i++) {
      text.append(i == 0 ? prefix : ", ");
      printer.accept(elements.get(i));
    }
    writeIf(!elements.isEmpty(), suffix);
  }

  void writeNames(String prefix, List<String> names, String suffix) {
    writeList(prefix, names, name -> write(Identifiers.quote(name)), suffix);
  }

  @Override
  public String toString() {
    return text.toString();
  }
}
