package dev.quorate.cli.migrate;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What one command leaves for the next. It is the comment of the subscription.
 *
 * @param sourceId identifies the source's server and database; empty if it is unknown
 * @param omissions the data of the source that {@code --skip-refused} has accepted to lose
 * @param postponedStatements the definitions that must not affect replicated rows
 * @param cutoverLsn the subscription's position when the sequences and the reverse slot were set
 */
record MigrationState(
    Stage stage,
    String sourceId,
    List<String> omissions,
    List<String> postponedStatements,
    long cutoverLsn) {

  enum Stage {
    FOLLOWING,
    /** The target may have writes of its own. */
    CUT_OVER,
    VERIFIED
  }

  /** The comment of an earlier release is empty, or only the name of a stage. */
  static MigrationState parse(String comment) throws IOException {
    Properties values = new Properties();
    values.load(new StringReader(comment));
    return new MigrationState(
        Stream.of(Stage.values())
            .filter(stage -> values.containsKey(stage.name()))
            .findFirst()
            .orElse(Stage.FOLLOWING),
        values.getProperty("source", ""),
        readList(values, "omission"),
        readList(values, "postponed"),
        Long.parseLong(values.getProperty("cutover_lsn", "0")));
  }

  String format() throws IOException {
    Properties values = new Properties();
    values.setProperty(stage.name(), "");
    values.setProperty("source", sourceId);
    writeList(values, "omission", omissions);
    writeList(values, "postponed", postponedStatements);
    values.setProperty("cutover_lsn", Long.toString(cutoverLsn));
    StringWriter text = new StringWriter();
    values.store(text, "The state of quorate migrate");
    return text.toString();
  }

  /** Returns whether an earlier release, which stored no omissions, has begun the migration. */
  boolean hasUnknownOmissions() {
    return sourceId.isEmpty();
  }

  MigrationState withOmissions(List<String> newOmissions) {
    return new MigrationState(stage, sourceId, newOmissions, postponedStatements, cutoverLsn);
  }

  MigrationState withStage(Stage newStage) {
    return new MigrationState(newStage, sourceId, omissions, postponedStatements, cutoverLsn);
  }

  /** Returns the state in which the postponed statements have run. */
  MigrationState withCutover(long lsn) {
    return new MigrationState(Stage.CUT_OVER, sourceId, omissions, List.of(), lsn);
  }

  private static List<String> readList(Properties values, String prefix) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> values.getProperty(prefix + "." + index))
        .takeWhile(Objects::nonNull)
        .toList();
  }

  private static void writeList(Properties values, String prefix, List<String> items) {
    for (int index = 0; index < items.size(); index++) {
      values.setProperty(prefix + "." + index, items.get(index));
    }
  }
}
