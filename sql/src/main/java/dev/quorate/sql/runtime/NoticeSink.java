package dev.quorate.sql.runtime;

/** Receives notices. */
@FunctionalInterface
public interface NoticeSink {
  void addNotice(Notice notice);
}
