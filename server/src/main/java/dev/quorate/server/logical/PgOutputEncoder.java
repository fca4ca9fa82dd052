package dev.quorate.server.logical;

import dev.quorate.pgwire.PgOutput;
import dev.quorate.replication.LogEvent;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Publication;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.SchemaObject;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.Annotation;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.DateTimes;
import dev.quorate.sql.type.Types;
import dev.quorate.transaction.StatementMemory;
import dev.quorate.transaction.apply.Payload;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns the annotations of committed transactions into the messages of {@code pgoutput}. */
final class PgOutputEncoder {
  /** Receives the messages. */
  interface Sink {
    /** Returns the buffer to which the message at {@code position} is appended. */
    ByteBuf startMessage(long position, int transactionId);

    /** Appends {@code value} to the message in {@code output}, and returns where that continues. */
    default ByteBuf appendValue(ByteBuf output, byte[] value) {
      // A buffer is copied when it grows.
      StatementMemory.reserveStructure(2L * output.writerIndex() + 2L * value.length);
      return output.writeBytes(value);
    }

    void finishMessage();

    /** Called between messages for each decoded change, even one that gives no message. */
    void onProgress();

    /** Returns what reserves the memory of the events behind the messages. */
    default ReadAdmission getAdmission() {
      return ReadAdmission.forStatement();
    }
  }

  /** As in PostgreSQL, a description has no position, so that no consumer confirms it. */
  private static final long NO_POSITION = 0;

  private final PgOutputOptions options;
  private final StreamPublications publications;
  private final Function<Catalog, ExecutionContext> contextFactory;
  private final Sink sink;
  private final Map<Integer, Optional<TableMapping>> mappingsByOid = new HashMap<>();
  private ExecutionContext context;

  // The transaction that is being encoded.
  private long commitLsn;
  private long commitTimestamp;
  private int transactionId;
  private boolean hasBegun;
  private byte @Nullable [] oldValue;

  PgOutputEncoder(
      PgOutputOptions options,
      StreamPublications publications,
      Catalog catalog,
      Function<Catalog, ExecutionContext> contextFactory,
      Sink sink) {
    this.options = options;
    this.contextFactory = contextFactory;
    this.publications = publications;
    this.sink = sink;
    publications.recordCatalog(catalog);
    context = contextFactory.apply(catalog);
  }

  StreamPublications getPublications() {
    return publications;
  }

  Catalog getCatalog() {
    return context.getCatalog();
  }

  void setCatalog(Catalog catalog) {
    context = contextFactory.apply(catalog);
    publications.recordCatalog(catalog);
    mappingsByOid.clear();
  }

  /** Returns the size of the old row that waits for its UPDATE. */
  int getPendingBytes() {
    return oldValue == null ? 0 : oldValue.length;
  }

  /** Sends nothing, since a transaction without a published change is left out. */
  void startTransaction(LogEvent commit) {
    commitLsn = commit.getLsn();
    transactionId = (int) commit.getTransactionId();
    commitTimestamp =
        Payload.getCommitMicros(commit.getPayload())
            - DateTimes.UNIX_EPOCH_OFFSET_SECONDS * DateTimes.MICROSECONDS_PER_SECOND;
  }

  void finishTransaction() {
    if (hasBegun) {
      hasBegun = false;
      long endPosition = Positions.afterEvent(commitLsn);
      startMessage(endPosition, PgOutput.COMMIT)
          .writeByte(0)
          .writeLong(Positions.ofCommit(commitLsn))
          .writeLong(endPosition)
          .writeLong(commitTimestamp);
      sink.finishMessage();
    }
  }

  void encodeChange(long position, Annotation annotation) {
    sink.onProgress();
    switch (annotation.kind()) {
      case INSERT ->
          encodeRow(position, Publication.Action.INSERT, annotation, null, annotation.content());
      case DELETE ->
          encodeRow(position, Publication.Action.DELETE, annotation, annotation.content(), null);
      case OLD_ROW -> oldValue = annotation.content();
      case UPDATE -> {
        byte[] before = oldValue;
        oldValue = null;
        encodeRow(position, Publication.Action.UPDATE, annotation, before, annotation.content());
      }
      case TRUNCATE -> encodeTruncation(position, annotation);
      case MESSAGE, NON_TRANSACTIONAL_MESSAGE -> {
        if (options.sendsMessages() && annotation.number() == getCatalog().getDatabaseOid()) {
          encodeMessage(position, annotation);
        }
      }
      case CATALOG_RECORD, CATALOG_NUMBER, WRITTEN_STORAGE ->
          throw new IllegalArgumentException(annotation.kind() + " is no change to send");
    }
  }

  private @Nullable TableMapping findMapping(int tableOid, Publication.Action action) {
    Optional<TableMapping> mapping = mappingsByOid.get(tableOid);
    if (mapping == null) {
      // The table may be of another database, or the slot may precede the first publication.
      mapping =
          Optional.ofNullable(getCatalog().find(Table.class, tableOid))
              .map(table ->
                  TableMapping.create(context, table, publications.resolveOids(getCatalog())));
      mappingsByOid.put(tableOid, mapping);
    }
    return mapping.isPresent() && mapping.get().publishes(action) ? mapping.get() : null;
  }

  /** An update that takes a row into or out of a filter is sent as an insertion or a deletion. */
  private void encodeRow(
      long position,
      Publication.Action action,
      Annotation annotation,
      byte @Nullable [] before,
      byte @Nullable [] after) {
    TableMapping mapping = findMapping(annotation.number(), action);
    if (mapping == null) {
      return;
    }
    Object[] oldRow = decodeIfPassing(mapping, action, before);
    Object[] newRow = decodeIfPassing(mapping, action, after);
    if (oldRow == null && newRow == null) {
      return;
    }
    boolean isInsert = action == Publication.Action.INSERT || (before != null && oldRow == null);
    beginIfNeeded(position);
    describeIfNeeded(mapping);
    ByteBuf output =
        startMessage(
            position,
            newRow == null ? PgOutput.DELETE : isInsert ? PgOutput.INSERT : PgOutput.UPDATE);
    output.writeInt(mapping.relation.oid());
    if (oldRow != null) {
      output.writeByte(mapping.identity.isFull() ? PgOutput.OLD_TUPLE : PgOutput.KEY_TUPLE);
      output = writeTuple(output, mapping, oldRow);
    }
    if (newRow != null) {
      writeTuple(output.writeByte(PgOutput.NEW_TUPLE), mapping, newRow);
    }
    sink.finishMessage();
  }

  private Object @Nullable [] decodeIfPassing(
      TableMapping mapping, Publication.Action action, byte @Nullable [] value) {
    Object[] row = value == null ? null : mapping.decodeRow(value);
    return row != null && mapping.passesFilters(context, action, row) ? row : null;
  }

  /** Clears {@code row} as it proceeds, and returns the buffer in which the message continues. */
  private ByteBuf writeTuple(ByteBuf output, TableMapping mapping, Object[] row) {
    output.writeShort(mapping.positions.length);
    for (int index = 0; index < mapping.positions.length; index++) {
      Object value = row[mapping.positions[index]];
      row[mapping.positions[index]] = null;
      if (value == null) {
        output.writeByte(PgOutput.NULL_VALUE);
      } else {
        DataType type = mapping.types[index];
        byte[] bytes = type.encodeValue(value, options.isBinary(), context);
        StatementMemory.reserveValue(bytes.length);
        output.writeByte(options.isBinary() ? PgOutput.BINARY_VALUE : PgOutput.TEXT_VALUE);
        output = sink.appendValue(output.writeInt(bytes.length), bytes);
      }
    }
    return output;
  }

  private void encodeTruncation(long position, Annotation annotation) {
    List<TableMapping> mappings = new ArrayList<>();
    for (ByteBuffer oids = ByteBuffer.wrap(annotation.content()); oids.hasRemaining(); ) {
      int oid = oids.getInt();
      TableMapping mapping = findMapping(oid, Publication.Action.TRUNCATE);
      if (mapping != null
          && mapping.relation.oid() == oid
          && (mapping.isViaRoot || !mapping.relation.isPartitioned())) {
        mappings.add(mapping);
      }
    }
    if (mappings.stream().anyMatch(mapping -> mapping.relation.partition() != null)) {
      // PostgreSQL would open a partition twice if it followed its parent.
      mappings.sort(Comparator.comparing(mapping -> mapping.relation.isPartitioned()));
    }
    if (!mappings.isEmpty()) {
      beginIfNeeded(position);
      mappings.forEach(this::describeIfNeeded);
      ByteBuf output = startMessage(position, PgOutput.TRUNCATE);
      output.writeInt(mappings.size()).writeByte(annotation.number());
      mappings.forEach(mapping -> output.writeInt(mapping.relation.oid()));
      sink.finishMessage();
    }
  }

  private void encodeMessage(long changePosition, Annotation annotation) {
    boolean isTransactional = annotation.kind() == Annotation.Kind.MESSAGE;
    // A consumer that confirms the position of such a message must not get it again.
    long position = isTransactional ? changePosition : Positions.afterEvent(commitLsn);
    if (isTransactional) {
      beginIfNeeded(position);
    }
    byte[] content = annotation.content();
    int prefixLength = Unpooled.wrappedBuffer(content).bytesBefore((byte) 0);
    int messageLength = content.length - prefixLength - 1;
    startMessage(position, PgOutput.MESSAGE)
        .writeBoolean(isTransactional)
        .writeLong(position)
        .writeBytes(content, 0, prefixLength + 1)
        .writeInt(messageLength)
        .writeBytes(content, prefixLength + 1, messageLength);
    sink.finishMessage();
  }

  private void beginIfNeeded(long position) {
    if (!hasBegun) {
      hasBegun = true;
      startMessage(position, PgOutput.BEGIN)
          .writeLong(Positions.ofCommit(commitLsn))
          .writeLong(commitTimestamp)
          .writeInt(transactionId);
      sink.finishMessage();
    }
  }

  private void describeIfNeeded(TableMapping mapping) {
    if (mapping.isDescribed) {
      return;
    }
    mapping.isDescribed = true;
    Arrays.stream(mapping.types).filter(type -> !Types.isBuiltIn(type)).forEach(this::describeType);
    Table relation = mapping.relation;
    BitSet identityColumns = mapping.identity.findColumns(relation);
    ByteBuf output = startMessage(NO_POSITION, PgOutput.RELATION).writeInt(relation.oid());
    writeName(output, relation, relation.name());
    output.writeByte(mapping.identity.getCode()).writeShort(mapping.positions.length);
    for (int position : mapping.positions) {
      Column column = relation.columns().get(position);
      output.writeByte(identityColumns.get(position) ? PgOutput.IDENTITY_COLUMN_FLAG : 0);
      writeString(output, column.name());
      output.writeInt(column.type().getDeclaredOid()).writeInt(column.type().getDeclaredTypmod());
    }
    sink.finishMessage();
  }

  /** A domain is described by the name of its base type. */
  private void describeType(DataType type) {
    DataType baseType = type.getBaseType();
    ByteBuf output = startMessage(NO_POSITION, PgOutput.TYPE).writeInt(type.getDeclaredOid());
    writeName(output, getCatalog().findTypeDefinition(baseType), baseType.getDeclaredName());
    sink.finishMessage();
  }

  /** Writes the schema of {@code object}, which is empty for a built-in one, and {@code name}. */
  private void writeName(ByteBuf output, @Nullable SchemaObject object, String name) {
    writeString(
        output, object == null ? "" : getCatalog().get(Schema.class, object.schemaOid()).name());
    writeString(output, name);
  }

  private void writeString(ByteBuf output, String text) {
    output.writeBytes(context.getClientEncoding().encode(text)).writeByte(0);
  }

  private ByteBuf startMessage(long position, byte type) {
    return sink.startMessage(position, transactionId).writeByte(type);
  }
}
