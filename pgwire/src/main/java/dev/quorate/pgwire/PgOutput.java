package dev.quorate.pgwire;

/** The constants of {@code pgoutput}, the format of PostgreSQL's logical replication messages. */
public final class PgOutput {
  public static final String PLUGIN_NAME = "pgoutput";

  // The first byte of a message
  public static final byte BEGIN = 'B';
  public static final byte COMMIT = 'C';
  public static final byte ORIGIN = 'O';
  public static final byte RELATION = 'R';
  public static final byte TYPE = 'Y';
  public static final byte INSERT = 'I';
  public static final byte UPDATE = 'U';
  public static final byte DELETE = 'D';
  public static final byte TRUNCATE = 'T';
  public static final byte MESSAGE = 'M';

  // The byte before a tuple
  public static final byte NEW_TUPLE = 'N';
  public static final byte KEY_TUPLE = 'K';
  public static final byte OLD_TUPLE = 'O';

  // The byte before each value of a tuple
  public static final byte NULL_VALUE = 'n';
  public static final byte UNCHANGED_VALUE = 'u';
  public static final byte TEXT_VALUE = 't';
  public static final byte BINARY_VALUE = 'b';

  /** The flag of a column of a {@link #RELATION} message that is part of the replica identity. */
  public static final int IDENTITY_COLUMN_FLAG = 1;

  // The flags of a TRUNCATE message
  public static final int CASCADE_FLAG = 1;
  public static final int RESTART_IDENTITY_FLAG = 2;

  private PgOutput() {}
}
