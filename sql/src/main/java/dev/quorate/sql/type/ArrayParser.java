package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Splits one array literal, such as <code>[0:1]={a,"b c"}</code>, into an array of strings. */
final class ArrayParser {
  private final String text;
  private final List<@Nullable String> elements = new ArrayList<>();
  private final int[] lengths = new int[ArrayValue.MAX_DIMENSION_COUNT];
  private int dimensionCount;
  private int position;

  ArrayParser(String text) {
    this.text = text;
  }

  ArrayValue parse() {
    List<Integer> lowerBounds = new ArrayList<>();
    List<Integer> declaredLengths = new ArrayList<>();
    while (accept('[')) {
      ArrayValue.checkDimensionCount(lowerBounds.size() + 1);
      int first = parseBound();
      boolean hasLowerBound = accept(':');
      int upper = hasLowerBound ? parseBound() : first;
      lowerBounds.add(hasLowerBound ? first : 1);
      require(accept(']'));
      if (upper < lowerBounds.getLast()) {
        throw new SqlException(
            SqlState.ARRAY_SUBSCRIPT_ERROR, "upper bound cannot be less than lower bound");
      }
      declaredLengths.add(upper - lowerBounds.getLast() + 1);
    }
    require((lowerBounds.isEmpty() || accept('=')) && accept('{'));
    parseItems(0);
    skipSpace();
    require(position == text.length());
    int[] actualLengths = Arrays.copyOf(lengths, dimensionCount);
    require(
        lowerBounds.isEmpty()
            || declaredLengths.equals(Arrays.stream(actualLengths).boxed().toList()));
    int[] bounds =
        IntStream.range(0, dimensionCount)
            .map(index -> lowerBounds.isEmpty() ? 1 : lowerBounds.get(index))
            .toArray();
    return elements.isEmpty()
        ? ArrayValue.EMPTY
        : new ArrayValue(actualLengths, bounds, elements.toArray());
  }

  /** Parses the items that follow an opening brace, and the closing brace. */
  private void parseItems(int dimension) {
    ArrayValue.checkDimensionCount(dimension + 1);
    if (accept('}')) {
      require(dimension == 0);
      return;
    }
    int count = 0;
    do {
      if (accept('{')) {
        parseItems(dimension + 1);
      } else {
        require(dimensionCount == 0 || dimensionCount == dimension + 1);
        dimensionCount = dimension + 1;
        elements.add(parseElement());
        ArrayValue.checkElementCount(elements.size());
      }
      count++;
    } while (accept(','));
    require(accept('}') && (lengths[dimension] == 0 || lengths[dimension] == count));
    lengths[dimension] = count;
  }

  private @Nullable String parseElement() {
    StringBuilder element = new StringBuilder();
    if (accept('"')) {
      for (char next = readChar(); next != '"'; next = readChar()) {
        element.append(next == '\\' ? readChar() : next);
      }
      return element.toString();
    }
    int significantLength = 0;
    boolean hasEscape = false;
    for (char next = readChar(); next != ',' && next != '}'; next = readChar()) {
      require(next != '{' && next != '"');
      hasEscape |= next == '\\';
      element.append(next == '\\' ? readChar() : next);
      if (!Texts.isSpace(next)) {
        significantLength = element.length();
      }
    }
    position--;
    require(significantLength > 0);
    String value = element.substring(0, significantLength);
    return !hasEscape && value.equalsIgnoreCase("NULL") ? null : value;
  }

  private int parseBound() {
    int start = position;
    while (position < text.length() && "+-0123456789".indexOf(text.charAt(position)) >= 0) {
      position++;
    }
    return ((Long) Types.INT4.parseText(text.substring(start, position), TypeContext.DEFAULT))
        .intValue();
  }

  private char readChar() {
    require(position < text.length());
    return text.charAt(position++);
  }

  private boolean accept(char expected) {
    skipSpace();
    boolean isMatch = position < text.length() && text.charAt(position) == expected;
    position += isMatch ? 1 : 0;
    return isMatch;
  }

  private void skipSpace() {
    while (position < text.length() && Texts.isSpace(text.charAt(position))) {
      position++;
    }
  }

  private void require(boolean condition) {
    if (!condition) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION, "malformed array literal: \"" + text + "\"");
    }
  }
}
