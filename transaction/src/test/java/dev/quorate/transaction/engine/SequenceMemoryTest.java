package dev.quorate.transaction.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.transaction.SequenceRange;
import dev.quorate.transaction.Transaction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SequenceMemoryTest extends TransactionFixture {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void sequenceStaysInMemoryOnlyIfItsCreationCommits(boolean commits) {
    Transaction creator = begin();
    long sequenceId = creator.runStatement(creator::allocateObjectId);
    run(
        creator,
        () -> creator.nextSequenceValue(sequenceId, new SequenceRange(1, 1, 1, 100, false)));
    (commits ? creator.commit() : creator.rollback()).join();
    assertThat(database.getCoordinator().sequences.isLoaded(sequenceId)).isEqualTo(commits);
  }
}
