package dev.quorate.server.subscription;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.io.File;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.PGProperty;
import org.postgresql.ssl.DefaultJavaSSLFactory;

/**
 * A libpq connection string or URI. Only listed keywords become driver properties, and no value
 * becomes part of a JDBC URL, so none can make the driver load a class. An error quotes no part of
 * the text, any of which can belong to a badly quoted password.
 */
public final class ConnectionString {
  private static final Map<String, PGProperty> PROPERTIES_BY_KEYWORD =
      Map.ofEntries(
          Map.entry("dbname", PGProperty.PG_DBNAME),
          Map.entry("user", PGProperty.USER),
          Map.entry("password", PGProperty.PASSWORD),
          Map.entry("options", PGProperty.OPTIONS),
          Map.entry("application_name", PGProperty.APPLICATION_NAME),
          Map.entry("connect_timeout", PGProperty.CONNECT_TIMEOUT),
          Map.entry("channel_binding", PGProperty.CHANNEL_BINDING),
          Map.entry("sslmode", PGProperty.SSL_MODE),
          Map.entry("sslrootcert", PGProperty.SSL_ROOT_CERT),
          Map.entry("sslcert", PGProperty.SSL_CERT),
          Map.entry("sslkey", PGProperty.SSL_KEY),
          Map.entry("sslpassword", PGProperty.SSL_PASSWORD));

  private static final Map<String, String> SERVER_TYPES_BY_ATTRIBUTES =
      Map.of("any", "any", "read-write", "primary", "primary", "primary");

  /** Those after the first three are ignored: keepalives are always on, and text is UTF-8. */
  private static final Set<String> OTHER_KEYWORDS =
      Set.of(
          "host",
          "port",
          "target_session_attrs",
          "fallback_application_name",
          "client_encoding",
          "keepalives",
          "keepalives_idle",
          "keepalives_interval",
          "keepalives_count",
          "tcp_user_timeout");

  private static final Set<String> UNSUPPORTED_KEYWORDS =
      Set.of(
          """
          hostaddr passfile service replication sslcompression sslcrl sslcrldir sslsni requirepeer
          ssl_min_protocol_version ssl_max_protocol_version gssencmode gsslib krbsrvname
          require_auth sslcertmode sslnegotiation load_balance_hosts\
          """
              .split("\\s+"));

  private static final Pattern PARAMETER =
      Pattern.compile(
          "\\s*+([^=\\s]++)\\s*+=\\s*+(?:'((?:[^'\\\\]|\\\\.)*+)'|(?!')((?:[^\\s\\\\]|\\\\.)*+))\\s*+",
          Pattern.DOTALL);
  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);
  private static final Pattern URI =
      Pattern.compile(
          "postgres(?:ql)?://(?:([^:@/]*+)(?::([^@/]*+))?@)?([^/?]*+)(?:/([^?]*+))?(?:\\?(.*+))?");
  private static final Pattern URI_ADDRESS =
      Pattern.compile("(?:\\[([^\\]]*+)\\]|([^:]*+))(?::(.*+))?");
  private static final Pattern TIME_ZONE_OPTION =
      Pattern.compile("(?i)(?:-c\\s*+|--)timezone=(\\S++)");
  private static final Pattern HOST = Pattern.compile("[\\w.:%-]*+");
  private static final Pattern PORT = Pattern.compile("[1-9]\\d{0,4}|");

  private final Map<String, String> valuesByKeyword = new LinkedHashMap<>();

  private ConnectionString() {}

  /** Throws {@link SqlException} for a malformed {@code text} or an unsupported keyword. */
  public static ConnectionString parse(String text) {
    ConnectionString result = new ConnectionString();
    Matcher uri = URI.matcher(text);
    if (uri.matches()) {
      result.parseUri(uri);
    } else {
      result.parseParameters(text);
    }
    result.createProperties();
    return result;
  }

  /** Opens a connection with {@code defaults} for the driver properties that are not set. */
  public Connection connect(Map<PGProperty, String> defaults) throws SQLException {
    Properties properties = createProperties();
    defaults.forEach((property, value) -> properties.putIfAbsent(property.getName(), value));
    return Objects.requireNonNull(new Driver().connect("jdbc:postgresql://", properties));
  }

  public @Nullable String findPassword() {
    return valuesByKeyword.get("password");
  }

  /** Returns the time zone that {@code options} sets, which the driver's own overrides. */
  @Nullable String findTimeZone() {
    return TIME_ZONE_OPTION
        .matcher(valuesByKeyword.getOrDefault("options", ""))
        .results()
        .reduce((_, later) -> later)
        .map(option -> option.group(1))
        .orElse(null);
  }

  public @Nullable String findKeyPassword() {
    return valuesByKeyword.get("sslpassword");
  }

  /** Returns a copy in which {@code keyword} has {@code value}, or is absent if that is null. */
  public ConnectionString withValue(String keyword, @Nullable String value) {
    ConnectionString copy = new ConnectionString();
    copy.valuesByKeyword.putAll(valuesByKeyword);
    copy.setValue(keyword, value == null ? "" : value);
    return copy;
  }

  /** Returns a copy whose server options end with {@code option}. */
  public ConnectionString withAddedOption(String option) {
    return withValue("options", valuesByKeyword.getOrDefault("options", "") + " " + option);
  }

  /** Returns a copy whose server options set no parameter. A proxy can need the other options. */
  public ConnectionString withoutSettings() {
    String options = valuesByKeyword.getOrDefault("options", "");
    return withValue(
        "options", options.replaceAll("(?:^|\\s)(?:-c\\s*|--)(?:\\\\.|\\S)++", "").strip());
  }

  /** Returns the keywords and values in libpq's syntax, the password included. */
  public String formatParameters() {
    return valuesByKeyword.entrySet().stream()
        .map(entry ->
            "%s='%s'"
                .formatted(
                    entry.getKey(), entry.getValue().replace("\\", "\\\\").replace("'", "\\'")))
        .collect(Collectors.joining(" "));
  }

  private void parseParameters(String text) {
    Matcher parameter = PARAMETER.matcher(text);
    for (int offset = 0; offset < text.length() && !text.isBlank(); offset = parameter.end()) {
      if (!parameter.region(offset, text.length()).lookingAt()) {
        throw createSyntaxError("expected keyword=value at character " + (offset + 1));
      }
      String value = Objects.requireNonNullElse(parameter.group(2), parameter.group(3));
      setValue(parameter.group(1), ESCAPE.matcher(value).replaceAll("$1"));
    }
  }

  private void parseUri(Matcher uri) {
    setValue("user", decodeUriPart(uri.group(1)));
    setValue("password", decodeUriPart(uri.group(2)));
    List<String> hosts = new ArrayList<>();
    List<String> ports = new ArrayList<>();
    for (String text : uri.group(3).split(",", -1)) {
      Matcher address = URI_ADDRESS.matcher(text);
      if (!address.matches()) {
        throw createSyntaxError("the URI has a malformed address");
      }
      hosts.add(decodeUriPart(address.group(1) != null ? address.group(1) : address.group(2)));
      ports.add(decodeUriPart(address.group(3)));
    }
    setValue("host", String.join(",", hosts));
    setValue("port", String.join(",", ports));
    setValue("dbname", decodeUriPart(uri.group(4)));
    if (uri.group(5) != null && !uri.group(5).isEmpty()) {
      for (String parameter : uri.group(5).split("&")) {
        String[] parts = parameter.split("=", -1);
        if (parts.length != 2) {
          throw createSyntaxError("a parameter of the URI is not keyword=value");
        }
        setValue(decodeUriPart(parts[0]), decodeUriPart(parts[1]));
      }
    }
  }

  private static String decodeUriPart(@Nullable String part) {
    try {
      return part == null
          ? ""
          : URLDecoder.decode(part.replace("+", "%2B"), StandardCharsets.UTF_8);
    } catch (IllegalArgumentException _) {
      throw createSyntaxError("the URI has a malformed percent-encoded character");
    }
  }

  private void setValue(String keyword, String value) {
    if (UNSUPPORTED_KEYWORDS.contains(keyword)) {
      throw SqlException.unsupported("connection option \"" + keyword + "\"");
    }
    if (!PROPERTIES_BY_KEYWORD.containsKey(keyword) && !OTHER_KEYWORDS.contains(keyword)) {
      throw createSyntaxError("it has an unknown connection option");
    }
    if (value.indexOf(0) >= 0) {
      throw createSyntaxError("the value of " + keyword + " has a zero byte");
    }
    if (value.isEmpty()) {
      valuesByKeyword.remove(keyword);
    } else {
      valuesByKeyword.put(keyword, value);
    }
  }

  Properties createProperties() {
    Properties properties = new Properties();
    PROPERTIES_BY_KEYWORD.forEach((keyword, property) -> {
      if (valuesByKeyword.containsKey(keyword)) {
        property.set(properties, valuesByKeyword.get(keyword));
      }
    });
    if (valuesByKeyword.getOrDefault("host", "").matches("(.*,)?[/@].*")) {
      throw SqlException.unsupported("a connection through a Unix-domain socket");
    }
    List<String> hosts =
        splitValues("host", HOST, "localhost").stream()
            .map(host -> host.contains(":") ? "[" + host + "]" : host)
            .toList();
    List<String> ports = splitValues("port", PORT, "5432");
    if ((ports.size() != 1 && ports.size() != hosts.size())
        || ports.stream().anyMatch(port -> Integer.parseInt(port) > 65_535)) {
      throw createSyntaxError("it needs one port up to 65535, or one for each host");
    }
    PGProperty.PG_HOST.set(properties, String.join(",", hosts));
    PGProperty.PG_PORT.set(
        properties,
        String.join(
            ",", ports.size() == 1 ? Collections.nCopies(hosts.size(), ports.getFirst()) : ports));
    String serverType =
        SERVER_TYPES_BY_ATTRIBUTES.get(valuesByKeyword.getOrDefault("target_session_attrs", "any"));
    if (serverType == null) {
      throw SqlException.unsupported("target_session_attrs other than any, read-write or primary");
    }
    PGProperty.TARGET_SERVER_TYPE.set(properties, serverType);
    PGProperty.TCP_KEEP_ALIVE.set(properties, true);
    applyRootCertificate(properties);
    return properties;
  }

  /** libpq verifies the server with an existing root in modes in which the driver ignores it. */
  private void applyRootCertificate(Properties properties) {
    String root = valuesByKeyword.get("sslrootcert");
    if ("system".equals(root)) {
      PGProperty.SSL_MODE.set(properties, "verify-full");
      PGProperty.SSL_FACTORY.set(properties, DefaultJavaSSLFactory.class.getName());
    } else if (root != null
        && "require".equalsIgnoreCase(valuesByKeyword.get("sslmode"))
        && new File(root).exists()) {
      PGProperty.SSL_MODE.set(properties, "verify-ca");
    }
  }

  private List<String> splitValues(String keyword, Pattern syntax, String defaultValue) {
    List<String> values = new ArrayList<>();
    for (String value : valuesByKeyword.getOrDefault(keyword, "").split(",", -1)) {
      if (!syntax.matcher(value).matches()) {
        throw createSyntaxError("the value of " + keyword + " is malformed");
      }
      values.add(value.isEmpty() ? defaultValue : value);
    }
    return values;
  }

  private static SqlException createSyntaxError(String reason) {
    return new SqlException(SqlState.SYNTAX_ERROR, "invalid connection string syntax: " + reason);
  }
}
