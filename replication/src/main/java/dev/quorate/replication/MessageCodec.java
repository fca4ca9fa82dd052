package dev.quorate.replication;

import dev.quorate.replication.MessageBody.AbortRequest;
import dev.quorate.replication.MessageBody.Acknowledgment;
import dev.quorate.replication.MessageBody.Append;
import dev.quorate.replication.MessageBody.AppendRejection;
import dev.quorate.replication.MessageBody.CommandLineReport;
import dev.quorate.replication.MessageBody.CommitReport;
import dev.quorate.replication.MessageBody.HealthReport;
import dev.quorate.replication.MessageBody.Heartbeat;
import dev.quorate.replication.MessageBody.LoginBacklogNotice;
import dev.quorate.replication.MessageBody.Ping;
import dev.quorate.replication.MessageBody.PingReply;
import dev.quorate.replication.MessageBody.PreVoteReply;
import dev.quorate.replication.MessageBody.PreVoteRequest;
import dev.quorate.replication.MessageBody.ReadProbe;
import dev.quorate.replication.MessageBody.ReadReply;
import dev.quorate.replication.MessageBody.ReadRequest;
import dev.quorate.replication.MessageBody.Readiness;
import dev.quorate.replication.MessageBody.RecoveryReply;
import dev.quorate.replication.MessageBody.RecoveryRequest;
import dev.quorate.replication.MessageBody.Resignation;
import dev.quorate.replication.MessageBody.StaleNotice;
import dev.quorate.replication.MessageBody.SwitchoverNotice;
import dev.quorate.replication.MessageBody.TermConfirmation;
import dev.quorate.replication.MessageBody.Vote;
import dev.quorate.replication.MessageBody.VoteRequest;
import dev.quorate.replication.MessageBody.Withdrawal;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The peer format of a {@link PeerMessage}: version, sender, term, crash vector, type and body. The
 * transport delimits messages. Buffers are big-endian.
 */
public final class MessageCodec {
  public static final int FORMAT_VERSION = 1;

  /** No message is larger: one event of the maximum size, and the headers. */
  public static final int MAX_MESSAGE_BYTES = LogEvent.MAX_PAYLOAD_BYTES + (1 << 20);

  /** The ordinal is the type byte. */
  private enum Type {
    PRE_VOTE_REQUEST,
    PRE_VOTE_REPLY,
    VOTE_REQUEST,
    VOTE,
    APPEND,
    APPEND_REJECTION,
    HEARTBEAT,
    ACKNOWLEDGMENT,
    RESIGNATION,
    READ_REQUEST,
    READ_REPLY,
    RECOVERY_REQUEST,
    RECOVERY_REPLY,
    STALE_NOTICE,
    ABORT_REQUEST,
    COMMAND_LINE_REPORT,
    READ_PROBE,
    COMMIT_REPORT,
    TERM_CONFIRMATION,
    PING,
    PING_REPLY,
    HEALTH_REPORT,
    SWITCHOVER_NOTICE,
    WITHDRAWAL,
    LOGIN_BACKLOG_NOTICE
  }

  private static final Type[] TYPES = Type.values();

  private MessageCodec() {}

  public static int getEncodedSize(PeerMessage message) {
    return WireWriter.measure(out -> writeMessage(out, message));
  }

  /** Writes {@link #getEncodedSize} bytes at the position of {@code target}. */
  public static void encode(PeerMessage message, ByteBuffer target) {
    writeMessage(new WireWriter(target), message);
  }

  /** Returns the bytes of {@link #encode} without copying events, so they must not be modified. */
  public static List<ByteBuffer> encodeInParts(PeerMessage message) {
    return WireWriter.encodeInParts(out -> writeMessage(out, message));
  }

  /**
   * Decodes all remaining bytes of {@code source}; the result shares no memory with it.
   *
   * @throws MalformedDataException if they are not exactly one valid message
   */
  public static PeerMessage decode(ByteBuffer source) {
    return WireReader.decode(
        "peer message",
        source,
        in -> {
          Wire.checkVersion("peer message", FORMAT_VERSION, in.getByte());
          return new PeerMessage(in.getNodeId(), in.getTerm(), in.getIncarnations(), readBody(in));
        });
  }

  private static void writeMessage(WireWriter out, PeerMessage message) {
    out.putByte(FORMAT_VERSION)
        .putInt(message.senderId())
        .putLong(message.term())
        .putIncarnations(message.incarnations());
    switch (message.body()) {
      case PreVoteRequest body -> putType(out, Type.PRE_VOTE_REQUEST).putPosition(body.logEnd());
      case PreVoteReply body ->
          putType(out, Type.PRE_VOTE_REPLY)
              .putBoolean(body.granted())
              .putBallot(body.ballot())
              .putByte(body.readiness().ordinal());
      case VoteRequest body -> putType(out, Type.VOTE_REQUEST).putPosition(body.logEnd());
      case Vote body ->
          putType(out, Type.VOTE)
              .putBallot(body.ballot())
              .putList(body.undecided(), WireWriter::putTransaction);
      case Append body ->
          putType(out, Type.APPEND)
              .putLong(body.streamId())
              .putPosition(body.previous())
              .putList(body.events(), WireWriter::putEvent)
              .putLong(body.commitLsn());
      case AppendRejection body ->
          putType(out, Type.APPEND_REJECTION).putLong(body.streamId()).putPosition(body.hint());
      case Heartbeat body ->
          putType(out, Type.HEARTBEAT)
              .putLong(body.round())
              .putLong(body.commitLsn())
              .putLong(body.logEndLsn())
              .putLong(body.neededLsn())
              .putBoolean(body.unanimous());
      case Acknowledgment body ->
          putType(out, Type.ACKNOWLEDGMENT)
              .putLong(body.round())
              .putLong(body.matchedLsn())
              .putLong(body.durableLsn())
              .putLong(body.appliedLsn())
              .putBoolean(body.proven());
      case Resignation body -> putType(out, Type.RESIGNATION).putInt(body.successorId());
      case ReadRequest body ->
          putType(out, Type.READ_REQUEST).putLong(body.processId()).putLong(body.readRound());
      case ReadReply body ->
          putType(out, Type.READ_REPLY)
              .putLong(body.processId())
              .putLong(body.readRound())
              .putLong(body.readLsn());
      case ReadProbe body ->
          putType(out, Type.READ_PROBE).putLong(body.processId()).putLong(body.readRound());
      case CommitReport body ->
          putType(out, Type.COMMIT_REPORT)
              .putLong(body.processId())
              .putLong(body.readRound())
              .putLong(body.commitLsn())
              .putList(body.voterIds(), WireWriter::putInt);
      case TermConfirmation body ->
          putType(out, Type.TERM_CONFIRMATION).putLong(body.processId()).putLong(body.readRound());
      case RecoveryRequest _ -> putType(out, Type.RECOVERY_REQUEST);
      case RecoveryReply body ->
          putType(out, Type.RECOVERY_REPLY)
              .putBallot(body.ballot())
              .putConfiguration(body.configuration());
      case StaleNotice _ -> putType(out, Type.STALE_NOTICE);
      case AbortRequest body ->
          putType(out, Type.ABORT_REQUEST)
              .putLong(body.transactionId())
              .putBoolean(body.exceedsDiskLimit());
      case CommandLineReport body ->
          putType(out, Type.COMMAND_LINE_REPORT).putList(body.nodeIds(), WireWriter::putInt);
      case Ping body -> putType(out, Type.PING).putLong(body.sentMillis());
      case PingReply body -> putType(out, Type.PING_REPLY).putLong(body.sentMillis());
      case HealthReport body -> putType(out, Type.HEALTH_REPORT).putHealth(body.health());
      case SwitchoverNotice body ->
          putType(out, Type.SWITCHOVER_NOTICE).putByte(body.reason().ordinal());
      case Withdrawal _ -> putType(out, Type.WITHDRAWAL);
      case LoginBacklogNotice _ -> putType(out, Type.LOGIN_BACKLOG_NOTICE);
    }
  }

  private static WireWriter putType(WireWriter out, Type type) {
    return out.putByte(type.ordinal());
  }

  private static MessageBody readBody(WireReader in) {
    return switch (in.getEnum(TYPES)) {
      case PRE_VOTE_REQUEST -> new PreVoteRequest(in.getPosition());
      case PRE_VOTE_REPLY ->
          new PreVoteReply(in.getBoolean(), in.getBallot(), in.getEnum(Readiness.values()));
      case VOTE_REQUEST -> new VoteRequest(in.getPosition());
      case VOTE -> new Vote(in.getBallot(), in.getList(WireReader::getTransaction));
      case APPEND -> readAppend(in);
      case APPEND_REJECTION -> new AppendRejection(in.getNonNegativeLong(), in.getPosition());
      case HEARTBEAT ->
          new Heartbeat(
              in.getNonNegativeLong(),
              in.getNonNegativeLong(),
              in.getNonNegativeLong(),
              in.getNonNegativeLong(),
              in.getBoolean());
      case ACKNOWLEDGMENT ->
          new Acknowledgment(
              in.getNonNegativeLong(),
              in.getNonNegativeLong(),
              in.getNonNegativeLong(),
              in.getNonNegativeLong(),
              in.getBoolean());
      case RESIGNATION -> new Resignation(in.getNodeId());
      case READ_REQUEST -> new ReadRequest(in.getLong(), in.getNonNegativeLong());
      case READ_REPLY ->
          new ReadReply(in.getLong(), in.getNonNegativeLong(), in.getNonNegativeLong());
      case READ_PROBE -> new ReadProbe(in.getLong(), in.getNonNegativeLong());
      case COMMIT_REPORT ->
          new CommitReport(
              in.getLong(),
              in.getNonNegativeLong(),
              in.getNonNegativeLong(),
              in.getList(WireReader::getNodeId));
      case TERM_CONFIRMATION -> new TermConfirmation(in.getLong(), in.getNonNegativeLong());
      case RECOVERY_REQUEST -> new RecoveryRequest();
      case RECOVERY_REPLY -> new RecoveryReply(in.getBallot(), in.getConfiguration());
      case STALE_NOTICE -> new StaleNotice();
      case ABORT_REQUEST -> new AbortRequest(in.getLong(), in.getBoolean());
      case COMMAND_LINE_REPORT -> new CommandLineReport(in.getList(WireReader::getNodeId));
      case PING -> new Ping(in.getNonNegativeLong());
      case PING_REPLY -> new PingReply(in.getNonNegativeLong());
      case HEALTH_REPORT -> new HealthReport(in.getHealth());
      case SWITCHOVER_NOTICE -> new SwitchoverNotice(in.getEnum(SwitchoverReason.values()));
      case WITHDRAWAL -> new Withdrawal();
      case LOGIN_BACKLOG_NOTICE -> new LoginBacklogNotice();
    };
  }

  private static Append readAppend(WireReader in) {
    long streamId = in.getNonNegativeLong();
    LogPosition previous = in.getPosition();
    List<LogEvent> events = in.getList(WireReader::getEvent);
    long lsn = previous.lsn();
    long term = previous.term();
    for (LogEvent event : events) {
      if (event.getLsn() != lsn + 1 || event.getTerm() < term) {
        throw new MalformedDataException(event + " does not follow " + new LogPosition(term, lsn));
      }
      lsn = event.getLsn();
      term = event.getTerm();
    }
    return new Append(streamId, previous, events, in.getNonNegativeLong());
  }
}
