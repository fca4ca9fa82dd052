package dev.quorate.cluster.resources;

/** The kinds of load. Their sizes are for {@code --memory 2g}, and many exceed the budget. */
enum Load {
  WIDE_ROWS(QueryLoads::selectWideRows),
  SORTS(QueryLoads::sortRows),
  GROUPS(QueryLoads::groupRows),
  COLLECTING_AGGREGATES(QueryLoads::collectRows),
  WINDOWS(QueryLoads::computeWindows),
  JOINS(QueryLoads::joinRows),
  RECURSION(QueryLoads::runRecursiveQueries),
  PARSED_VALUES(QueryLoads::parseLargeValues),
  LONG_STATEMENTS(QueryLoads::sendLongStatements),
  PREPARED_STATEMENTS(SessionLoads::prepareStatements),
  CURSORS(SessionLoads::openCursors),
  HELD_CURSORS(SessionLoads::holdCursors),
  STALLED_READERS(SessionLoads::stallReaders),
  PIPELINES(SessionLoads::sendPipelines),
  CONNECTIONS(SessionLoads::openConnections),
  READ_SETS(WriteLoads::growReadSets),
  OPEN_TRANSACTIONS(WriteLoads::bufferWrites),
  LOCKS(WriteLoads::takeLocks),
  SAVEPOINTS(WriteLoads::nestSavepoints),
  LARGE_PARAMETERS(WriteLoads::storeLargeValues),
  COPY(WriteLoads::copyRows),
  BULK_CHANGES(WriteLoads::changeTable),
  TABLES(WriteLoads::createTables);

  // Each task is a reference to a static method.
  @SuppressWarnings("ImmutableEnumChecker")
  final LoadClient.Task task;

  Load(LoadClient.Task task) {
    this.task = task;
  }
}
