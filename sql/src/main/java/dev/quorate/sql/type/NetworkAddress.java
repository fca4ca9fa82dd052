package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * An IPv4 or IPv6 address with a prefix length: the content of an inet or a cidr.
 *
 * <p>A value of those types is the {@link #encode encoded} form, whose byte order is their SQL
 * order, so that it is compared, hashed and indexed as a byte string.
 */
public final class NetworkAddress {
  static final int IPV4_BYTES = 4;
  static final int IPV6_BYTES = 16;

  private final byte[] address;
  private final int prefixLength;

  NetworkAddress(byte[] address, int prefixLength) {
    this.address = address;
    this.prefixLength = prefixLength;
  }

  public static NetworkAddress decode(byte[] value) {
    int length = value[0];
    return new NetworkAddress(
        Arrays.copyOfRange(value, length + 2, value.length), value[length + 1] & 0xff);
  }

  /** Returns the address length, the network, the prefix length and the address. */
  public byte[] encode() {
    return ByteBuffer.allocate(2 * address.length + 2)
        .put((byte) address.length)
        .put(getNetwork().address)
        .put((byte) prefixLength)
        .put(address)
        .array();
  }

  public int getPrefixLength() {
    return prefixLength;
  }

  public int getBitCount() {
    return address.length * Byte.SIZE;
  }

  public boolean isIpv4() {
    return address.length == IPV4_BYTES;
  }

  public NetworkAddress withPrefixLength(int newPrefixLength) {
    return new NetworkAddress(address, newPrefixLength);
  }

  public NetworkAddress getNetwork() {
    return withHostBits(0);
  }

  public NetworkAddress getBroadcast() {
    return withHostBits(0xff);
  }

  public NetworkAddress getNetmask() {
    byte[] ones = new byte[address.length];
    Arrays.fill(ones, (byte) 0xff);
    return new NetworkAddress(ones, prefixLength).getNetwork().withPrefixLength(getBitCount());
  }

  /** Returns the address {@code offset} after this one, or throws 22003. */
  public NetworkAddress addOffset(BigInteger offset) {
    BigInteger sum = toNumber().add(offset);
    if (sum.signum() < 0 || sum.bitLength() > getBitCount()) {
      throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "result is out of range");
    }
    // The extra bit makes the encoding exactly one byte longer than the address.
    byte[] bytes = sum.setBit(getBitCount()).toByteArray();
    return new NetworkAddress(Arrays.copyOfRange(bytes, 1, bytes.length), prefixLength);
  }

  public BigInteger toNumber() {
    return new BigInteger(1, address);
  }

  /** Returns whether {@code other} is this network or is inside it. */
  public boolean contains(NetworkAddress other) {
    return address.length == other.address.length
        && prefixLength <= other.prefixLength
        && Arrays.equals(
            getNetwork().address, other.withPrefixLength(prefixLength).getNetwork().address);
  }

  /** Returns the address alone, with the longest run of zero groups compressed in IPv6. */
  public String formatHost() {
    if (isIpv4()) {
      return formatOctets(0);
    }
    int runStart = -1;
    int runLength = 1;
    for (int start = 0; start < IPV6_BYTES / 2; start++) {
      int length = 0;
      while (start + length < IPV6_BYTES / 2 && getGroup(start + length) == 0) {
        length++;
      }
      if (length > runLength) {
        runStart = start;
        runLength = length;
      }
    }
    if (runStart == 0 && (runLength == 6 || (runLength == 5 && getGroup(5) == 0xffff))) {
      return (runLength == 6 ? "::" : "::ffff:") + formatOctets(IPV6_BYTES - IPV4_BYTES);
    }
    return runStart < 0
        ? formatGroups(0, IPV6_BYTES / 2)
        : formatGroups(0, runStart) + "::" + formatGroups(runStart + runLength, IPV6_BYTES / 2);
  }

  /** Returns the address and its prefix length. */
  public String format() {
    return formatHost() + "/" + prefixLength;
  }

  byte[] getAddress() {
    return address;
  }

  private NetworkAddress withHostBits(int bits) {
    byte[] result = new byte[address.length];
    for (int index = 0; index < result.length; index++) {
      int hostMask = 0xff >> Math.clamp(prefixLength - index * Byte.SIZE, 0, Byte.SIZE);
      result[index] = (byte) ((address[index] & ~hostMask) | (bits & hostMask));
    }
    return new NetworkAddress(result, prefixLength);
  }

  private int getGroup(int index) {
    return ByteBuffer.wrap(address).getChar(2 * index);
  }

  private String formatGroups(int start, int end) {
    return IntStream.range(start, end)
        .mapToObj(index -> Integer.toHexString(getGroup(index)))
        .collect(Collectors.joining(":"));
  }

  private String formatOctets(int start) {
    return IntStream.range(start, start + IPV4_BYTES)
        .mapToObj(index -> Integer.toString(address[index] & 0xff))
        .collect(Collectors.joining("."));
  }
}
