package dev.quorate.server.admin;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.function.Signature;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.DateTimes;
import dev.quorate.sql.type.RecordValue;
import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** {@code pg_ls_waldir}, which names the log's segments in PostgreSQL's form of 24 digits. */
final class LogSegmentList {
  private static final String DECLARATION =
      "pg_ls_waldir() (name text, size int8, modification timestamptz)";

  private LogSegmentList() {}

  static void defineFunction(FunctionRegistry.Builder builder, Path logDirectory) {
    DataType rowType = Signature.parse(DECLARATION).resultType();
    builder
        .define(DECLARATION)
        .markVolatile()
        .asSetReturning((functionContext, _) -> {
          ExecutionContext context = ExecutionContext.from(functionContext);
          if (!context.getCatalog().isMember(context.readNewestRole(), Catalog.MONITOR_ROLE_OID)) {
            context.requireSuperuser("list the log without the role pg_monitor");
          }
          context.requireBlocking();
          return Arrays.stream(Objects.requireNonNull(logDirectory.toFile().listFiles()))
              .filter(file -> file.getName().matches("[0-9a-f]{16}\\.log"))
              .<Object>map(file -> new RecordValue(rowType, describeSegment(file)))
              .iterator();
        });
  }

  private static Object[] describeSegment(File file) {
    return new Object[] {
      "00000001" + file.getName().substring(0, 16).toUpperCase(Locale.ROOT),
      file.length(),
      TimeUnit.MILLISECONDS.toMicros(file.lastModified())
          - TimeUnit.DAYS.toMicros(DateTimes.UNIX_EPOCH_OFFSET_DAYS)
    };
  }
}
