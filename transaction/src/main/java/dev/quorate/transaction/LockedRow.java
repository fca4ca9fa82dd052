package dev.quorate.transaction;

/** The key and the value that a row has once it is locked. */
public record LockedRow(byte[] key, byte[] value) {}
