package dev.quorate.sql.parser;

import java.util.List;
import java.util.function.Consumer;

/** The output of the printers. Its indentation follows PostgreSQL's {@code ruleutils.c}. */
final class SqlWriter {
  enum Style {
    /** One line, with only the parentheses that precedence requires. */
    COMPACT,
    /** PostgreSQL's default layout, with each operation in parentheses. */
    PARENTHESIZED,
    /** PostgreSQL's layout for {@code pretty = true}. */
    PRETTY
  }

  static final int CLAUSE_INDENT = 8;
  static final int ITEM_INDENT = 4;

  /** Deeper levels share columns, so that the length of the output stays linear. */
  private static final int MAX_INDENT = 40;

  final Style style;

  /** False where nothing can refer to the name of an output column. */
  boolean showsColumnNames = true;

  /** True where every name in an expression is that of a routine's parameter. */
  boolean namesParameters;

  int indentLevel;

  private final StringBuilder text = new StringBuilder();

  SqlWriter(Style style) {
    this.style = style;
  }

  boolean isCompact() {
    return style == Style.COMPACT;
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

  /** Starts a line at {@code offset} from the indent level, or writes {@code compactText}. */
  void breakLine(int offset, String compactText) {
    if (isCompact()) {
      text.append(compactText);
      return;
    }
    while (!text.isEmpty() && text.charAt(text.length() - 1) == ' ') {
      text.setLength(text.length() - 1);
    }
    text.append('\n').repeat(' ', Math.clamp(indentLevel + offset, 0, MAX_INDENT + CLAUSE_INDENT));
  }

  /** Writes the {@code keyword} of a clause, {@code offset} columns into a new line. */
  void startClause(int offset, String keyword) {
    breakLine(offset + 1 - Math.min(indentLevel, CLAUSE_INDENT), " ");
    text.append(keyword);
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

  /** Writes each element after the first on a new line, unless it starts one itself. */
  <T> void writeLines(List<T> elements, Consumer<T> printer) {
    for (int i = 0; i < elements.size(); i++) {
      text.append(i == 0 ? " " : ",");
      int separatorOffset = text.length();
      if (i > 0) {
        breakLine(ITEM_INDENT - CLAUSE_INDENT, " ");
      }
      printer.accept(elements.get(i));
      if (i > 0 && text.indexOf("\n\n", separatorOffset) == separatorOffset) {
        text.deleteCharAt(separatorOffset);
      }
    }
  }

  void writeNames(String prefix, List<String> names, String suffix) {
    writeList(prefix, names, name -> write(Identifiers.quote(name)), suffix);
  }

  @Override
  public String toString() {
    return text.toString();
  }
}
