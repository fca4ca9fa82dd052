package dev.quorate.replication;

/** Consecutive events of one term, none of them its opening event, of about {@code sizeBytes}. */
public record LogRange(long term, long firstLsn, long lastLsn, long sizeBytes) {}
