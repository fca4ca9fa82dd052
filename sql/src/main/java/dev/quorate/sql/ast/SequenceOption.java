package dev.quorate.sql.ast;

import org.jspecify.annotations.Nullable;

/** An option of a sequence or of an identity column. */
public sealed interface SequenceOption {
  record AsType(TypeName type) implements SequenceOption {}

  record Increment(long value) implements SequenceOption {}

  /** {@code MINVALUE}; {@code value} is null for {@code NO MINVALUE}. */
  record MinValue(@Nullable Long value) implements SequenceOption {}

  /** {@code MAXVALUE}; {@code value} is null for {@code NO MAXVALUE}. */
  record MaxValue(@Nullable Long value) implements SequenceOption {}

  record Start(long value) implements SequenceOption {}

  /** {@code RESTART}; {@code value} is null to restart at the start value. */
  record Restart(@Nullable Long value) implements SequenceOption {}

  record Cache(long value) implements SequenceOption {}

  record Cycle(boolean enabled) implements SequenceOption {}

  record OwnedBy(QualifiedName table, String column) implements SequenceOption {}

  record OwnedByNone() implements SequenceOption {}

  /** {@code SEQUENCE NAME}, which pg_dump writes for identity columns. */
  record SequenceName(QualifiedName name) implements SequenceOption {}
}
