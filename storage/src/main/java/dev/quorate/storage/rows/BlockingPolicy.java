package dev.quorate.storage.rows;

/** Whether a reader's thread may wait for the disk. An event loop may not. */
public interface BlockingPolicy {
  /** For a thread that may always block. */
  BlockingPolicy ALWAYS =
      new BlockingPolicy() {
        @Override
        public boolean isBlocking() {
          return true;
        }

        @Override
        public void requireBlocking() {
          // Always satisfied.
        }
      };

  boolean isBlocking();

  /** Throws the reader's own exception unless {@link #isBlocking}. */
  void requireBlocking();
}
