package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.net.Inet6Address;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The types inet and cidr. A cidr has no bits set beyond its prefix. */
enum NetworkFormat implements TypeFormat {
  INET("inet"),
  CIDR("cidr");

  private static final Pattern SYNTAX =
      Pattern.compile(
          "(?:(\\d{1,3}(?:\\.\\d{1,3}){0,3})|([0-9a-fA-F]{0,4}:[0-9a-fA-F:.]{1,45}))(?:/(\\d{1,3}))?");

  // The address families of the binary format.
  private static final byte IPV4_FAMILY = 2;
  private static final byte IPV6_FAMILY = 3;

  private final String typeName;

  NetworkFormat(String typeName) {
    this.typeName = typeName;
  }

  @Override
  public Object parseText(String text, TypeContext context) {
    Matcher parts = SYNTAX.matcher(text);
    NetworkAddress parsed = null;
    if (parts.matches()) {
      int prefixLength = parts.group(3) == null ? -1 : Integer.parseInt(parts.group(3));
      parsed =
          parts.group(1) != null
              ? parseIpv4(parts.group(1), prefixLength)
              : parseIpv6(parts.group(2), prefixLength);
    }
    if (parsed == null || !isValid(parsed)) {
      throw Texts.createSyntaxError(typeName, text);
    }
    return parsed.encode();
  }

  @Override
  public String formatText(Object value, TypeContext context) {
    NetworkAddress network = NetworkAddress.decode((byte[]) value);
    return this == INET && network.getPrefixLength() == network.getBitCount()
        ? network.formatHost()
        : network.format();
  }

  @Override
  public Object parseBinary(ByteBuffer input, TypeContext context) {
    byte family = input.get();
    int prefixLength = input.get() & 0xff;
    input.get(); // Whether the sender took it for a cidr.
    byte[] address = new byte[input.get() & 0xff];
    input.get(address);
    NetworkAddress parsed = new NetworkAddress(address, prefixLength);
    boolean matchesFamily =
        (family == IPV4_FAMILY && address.length == NetworkAddress.IPV4_BYTES)
            || (family == IPV6_FAMILY && address.length == NetworkAddress.IPV6_BYTES);
    if (!matchesFamily || !isValid(parsed)) {
      throw new SqlException(
          SqlState.INVALID_BINARY_REPRESENTATION, "invalid external \"" + typeName + "\" value");
    }
    return parsed.encode();
  }

  @Override
  public byte[] formatBinary(Object value, Encoding encoding) {
    NetworkAddress network = NetworkAddress.decode((byte[]) value);
    byte[] address = network.getAddress();
    return ByteBuffer.allocate(Integer.BYTES + address.length)
        .put(network.isIpv4() ? IPV4_FAMILY : IPV6_FAMILY)
        .put((byte) network.getPrefixLength())
        .put((byte) (this == CIDR ? 1 : 0))
        .put((byte) address.length)
        .put(address)
        .array();
  }

  private boolean isValid(NetworkAddress network) {
    return network.getPrefixLength() <= network.getBitCount()
        && (this == INET || Arrays.equals(network.getAddress(), network.getNetwork().getAddress()));
  }

  /** Trailing octets may be left out: in a cidr, or where the prefix ends before them. */
  private @Nullable NetworkAddress parseIpv4(String text, int givenPrefixLength) {
    String[] octets = text.split("\\.", -1);
    byte[] address = new byte[NetworkAddress.IPV4_BYTES];
    for (int index = 0; index < octets.length; index++) {
      int octet = Integer.parseInt(octets[index]);
      if (octet > 0xff) {
        return null;
      }
      address[index] = (byte) octet;
    }
    if (this == INET) {
      int prefixLength = givenPrefixLength < 0 ? Integer.SIZE : givenPrefixLength;
      return prefixLength / Byte.SIZE > octets.length
          ? null
          : new NetworkAddress(address, prefixLength);
    }
    return new NetworkAddress(
        address,
        givenPrefixLength < 0
            ? getClassfulPrefixLength(address[0] & 0xff, octets.length)
            : givenPrefixLength);
  }

  private static int getClassfulPrefixLength(int firstOctet, int octetCount) {
    if (firstOctet == 224 && octetCount == 1) {
      return 4;
    }
    int classOctetCount =
        firstOctet >= 240
            ? 4
            : firstOctet >= 224 ? 1 : firstOctet >= 192 ? 3 : firstOctet >= 128 ? 2 : 1;
    return Byte.SIZE * Math.max(classOctetCount, octetCount);
  }

  private static @Nullable NetworkAddress parseIpv6(String text, int givenPrefixLength) {
    byte[] parsed;
    try {
      parsed = Inet6Address.ofLiteral(text).getAddress();
    } catch (IllegalArgumentException _) {
      return null;
    }
    // The JDK turns an IPv4-mapped address into an IPv4 one.
    byte[] address =
        parsed.length == NetworkAddress.IPV6_BYTES
            ? parsed
            : ByteBuffer.allocate(NetworkAddress.IPV6_BYTES)
                .putLong(0)
                .putInt(0xffff)
                .put(parsed)
                .array();
    return new NetworkAddress(
        address, givenPrefixLength < 0 ? address.length * Byte.SIZE : givenPrefixLength);
  }
}
