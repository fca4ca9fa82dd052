package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** An enum type, whose values are written as their labels in both formats. */
final class EnumFormat implements TypeFormat {
  private final String typeName;
  private final List<EnumLabel> labels;
  private final Map<String, EnumLabel> labelsByName;

  EnumFormat(String typeName, List<EnumLabel> labels) {
    this.typeName = typeName;
    this.labels = labels.stream().sorted(Comparator.comparingDouble(EnumLabel::sortOrder)).toList();
    this.labelsByName = labels.stream().collect(Collectors.toMap(EnumLabel::name, label -> label));
  }

  List<EnumLabel> getLabels() {
    return labels;
  }

  @Override
  public Object parseText(String text, TypeContext context) {
    EnumLabel fixedLabel = context.findFixedLabel(labels);
    EnumLabel label = fixedLabel != null ? fixedLabel : labelsByName.get(text);
    if (label == null) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "invalid input value for enum " + typeName + ": \"" + text + "\"");
    }
    return context.requireCommitted(label);
  }

  @Override
  public String formatText(Object value, TypeContext context) {
    return ((EnumLabel) value).name();
  }

  @Override
  public Object parseBinary(ByteBuffer input, TypeContext context) {
    return parseText(context.getClientEncoding().decode(input), context);
  }

  @Override
  public byte[] formatBinary(Object value, Encoding encoding) {
    return encoding.encode(((EnumLabel) value).name());
  }
}
