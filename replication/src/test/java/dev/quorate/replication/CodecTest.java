package dev.quorate.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.replication.MessageBody.Ballot;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CodecTest {
  private static final int FUZZ_ITERATIONS = 10_000;
  private static final int RECORD_HEADER_BYTES = 9;

  private static final LogPosition POSITION = new LogPosition(3, 40);
  private static final IncarnationVector VECTOR =
      IncarnationVector.EMPTY.withIncarnation(1, 11).withIncarnation(4, 44);
  private static final Configuration CONFIGURATION =
      new Configuration(99, List.of(new Member(1, "hôte:1", true), new Member(2, "", false)));
  private static final Configuration VERSION_4_CONFIGURATION =
      CONFIGURATION
          .withMember(new Member(3, "", Member.Role.SPARE, Placement.NONE))
          .withMember(new Member(4, "", Member.Role.OUTGOING_VOTER, new Placement("east", "a", 7)));
  private static final Metadata METADATA = new Metadata(99, 3, 2, VECTOR, true);
  private static final Ballot BALLOT = new Ballot(POSITION, true, false, true);
  private static final TransactionEntry ENTRY =
      new TransactionEntry(7, EventStatus.COMMITTED, 5, 9, 3);
  private static final LogEvent EVENT =
      LogEvent.of(3, 41, 7, EventStatus.ACTIVE, new byte[] {1, 2, 3});

  private static final List<MessageBody> BODIES =
      List.of(
          new MessageBody.PreVoteRequest(POSITION),
          new MessageBody.PreVoteReply(true, BALLOT, MessageBody.Readiness.DEGRADED),
          new MessageBody.VoteRequest(POSITION),
          new MessageBody.Vote(BALLOT, List.of(ENTRY)),
          new MessageBody.Append(2, POSITION, List.of(EVENT), 39),
          new MessageBody.AppendRejection(2, POSITION),
          new MessageBody.Heartbeat(1, 2, 3, 4, true),
          new MessageBody.Acknowledgment(1, 2, 3, 4, true),
          new MessageBody.Resignation(4),
          new MessageBody.ReadRequest(-5, 6),
          new MessageBody.ReadReply(-5, 6, 7),
          new MessageBody.ReadProbe(-5, 6),
          new MessageBody.CommitReport(-5, 6, 7, List.of(1, 2, 4)),
          new MessageBody.TermConfirmation(-5, 6),
          new MessageBody.RecoveryRequest(),
          new MessageBody.RecoveryReply(BALLOT, CONFIGURATION),
          new MessageBody.StaleNotice(),
          new MessageBody.Withdrawal(),
          new MessageBody.HealthReport(
              new NodeHealth(
                  new Placement("east", "a", 7), 30, 5, 8_500, true, false, true, List.of(1, 4))),
          new MessageBody.SwitchoverNotice(SwitchoverReason.SLOW_COORDINATOR),
          new MessageBody.LoginBacklogNotice(),
          new MessageBody.AbortRequest(7, true),
          new MessageBody.CommandLineReport(List.of(1, 2, 4)),
          new MessageBody.Ping(8),
          new MessageBody.PingReply(8));

  record Sample(Object value, byte[] bytes, Function<ByteBuffer, Object> decoder) {
    Object decode(byte[] input) {
      return decoder.apply(ByteBuffer.wrap(input));
    }

    @Override
    public String toString() {
      return value.toString();
    }
  }

  static Stream<Sample> listRecords() {
    HighWaterMark mark = new HighWaterMark(METADATA, POSITION);
    HighWaterMark unprovenMark = new HighWaterMark(METADATA, LogPosition.MAX, false);
    TakeoverDecision decision = new TakeoverDecision(2, List.of(ENTRY), 1, 2, 3, 4);
    return Stream.of(
        new Sample(METADATA, METADATA.encode(), Metadata::decode),
        new Sample(mark, mark.encode(), HighWaterMark::decode),
        new Sample(unprovenMark, unprovenMark.encode(), HighWaterMark::decode),
        new Sample(
            VERSION_4_CONFIGURATION, VERSION_4_CONFIGURATION.encode(), Configuration::decode),
        new Sample(CONFIGURATION, CONFIGURATION.encode(), Configuration::decode),
        new Sample(decision, decision.encode(), TakeoverDecision::decode));
  }

  static Stream<Sample> listVersionedSamples() {
    return Stream.concat(listRecords(), BODIES.stream().map(CodecTest::createMessageSample));
  }

  static Stream<Sample> listChecksummedSamples() {
    return Stream.concat(listRecords(), Stream.of(createEventSample()));
  }

  static Stream<Sample> listAllSamples() {
    return Stream.concat(listVersionedSamples(), Stream.of(createEventSample()));
  }

  private static Sample createEventSample() {
    return new Sample(EVENT, EVENT.getEncodedBytes(), LogEvent::readFrom);
  }

  private static Sample createMessageSample(MessageBody body) {
    PeerMessage message = new PeerMessage(1, 3, VECTOR, body);
    ByteBuffer buffer = ByteBuffer.allocate(MessageCodec.getEncodedSize(message));
    MessageCodec.encode(message, buffer);
    return new Sample(message, buffer.array(), MessageCodec::decode);
  }

  @Test
  void samplesCoverEveryMessageType() {
    assertThat(BODIES)
        .<Class<?>>extracting(Object::getClass)
        .containsExactlyInAnyOrder(MessageBody.class.getPermittedSubclasses());
  }

  @ParameterizedTest
  @MethodSource("listAllSamples")
  void decodesWhatWasEncodedAndRejectsEveryPrefix(Sample sample) {
    assertThat(sample.decode(sample.bytes())).isEqualTo(sample.value());
    for (int length = 0; length < sample.bytes().length; length++) {
      byte[] prefix = Arrays.copyOf(sample.bytes(), length);
      assertThatThrownBy(() -> sample.decode(prefix)).isInstanceOf(MalformedDataException.class);
    }
  }

  @ParameterizedTest
  @MethodSource("listVersionedSamples")
  void rejectsUnknownVersion(Sample sample) {
    byte[] bytes = sample.bytes().clone();
    bytes[0] = 3;
    assertThatThrownBy(() -> sample.decode(bytes)).hasMessageContaining("has format version 3");
  }

  @ParameterizedTest
  @MethodSource("listChecksummedSamples")
  void detectsEveryFlippedBit(Sample sample) {
    for (int bit = 0; bit < sample.bytes().length * Byte.SIZE; bit++) {
      byte[] bytes = sample.bytes().clone();
      bytes[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertThatThrownBy(() -> sample.decode(bytes)).isInstanceOf(MalformedDataException.class);
    }
  }

  @ParameterizedTest
  @MethodSource("listVersionedSamples")
  void fuzzedInputDecodesOrIsRejected(Sample sample) {
    SplittableRandom random = new SplittableRandom(sample.bytes().length);
    int rejectedCount = 0;
    for (int i = 0; i < FUZZ_ITERATIONS; i++) {
      byte[] bytes = sample.bytes().clone();
      for (int count = random.nextInt(1, 5); count > 0; count--) {
        int[] values = {0, 1, 0x7f, 0x80, 0xff, random.nextInt(256)};
        bytes[random.nextInt(bytes.length)] = (byte) values[random.nextInt(values.length)];
      }
      if (!(sample.value() instanceof PeerMessage)) {
        repairChecksum(bytes);
      }
      try {
        sample.decode(bytes);
      } catch (MalformedDataException e) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isBetween(1, FUZZ_ITERATIONS - 1);
  }

  /** Lets the damage reach the body's decoder. */
  private static void repairChecksum(byte[] record) {
    CRC32C checksum = new CRC32C();
    checksum.update(record, RECORD_HEADER_BYTES, record.length - RECORD_HEADER_BYTES);
    ByteBuffer.wrap(record).putInt(RECORD_HEADER_BYTES - Integer.BYTES, (int) checksum.getValue());
  }

  @Test
  void evidenceFollowsTheRecordThatEarlierReleasesRead() {
    Metadata metadata = METADATA.withEvidence(new PeerEvidence(40, List.of(2, 5)));
    assertThat(metadata.encode()).startsWith(METADATA.encode());
    assertThat(Metadata.decode(ByteBuffer.wrap(metadata.encode()))).isEqualTo(metadata);
  }

  @Test
  void rejectsAppendWithGap() {
    Sample sample =
        createMessageSample(new MessageBody.Append(0, new LogPosition(3, 39), List.of(EVENT), 0));
    assertThatThrownBy(() -> sample.decode(sample.bytes())).hasMessageContaining("does not follow");
  }

  @Test
  void eventLayoutIsStable() {
    assertThat(HexFormat.of().formatHex(EVENT.getEncodedBytes()))
        .startsWith("00000024")
        .endsWith("0000000000000003" + "0000000000000029" + "0000000000000007" + "00" + "010203");
    assertThat(EVENT.getPayload()).isEqualTo(ByteBuffer.wrap(new byte[] {1, 2, 3}));
  }
}
