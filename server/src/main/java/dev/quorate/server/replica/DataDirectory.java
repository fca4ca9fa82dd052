package dev.quorate.server.replica;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.quorate.replication.Member;
import dev.quorate.storage.log.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The layout of a data directory, and the lock that gives it to one process. */
public final class DataDirectory implements Closeable {
  /** Exists in the output directory of a restore or backup until that is complete. */
  public static final String INCOMPLETE_FILE = "quorate-incomplete";

  static final String LOCK_FILE = "lock";
  static final String NODE_FILE = "node-id";

  private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
  private static final String QUARANTINED_ROWS_PREFIX = "rows-";
  private static final String SLOT_LOG_DIRECTORY = "slot-log";
  private static final String ARCHIVE_LOG_DIRECTORY = "archive-log";
  private static final String RECOVERY_FILE = "recovery-incomplete";
  private static final Set<String> ENTRY_NAMES =
      Set.of(
          LOCK_FILE,
          NODE_FILE,
          TrustMark.FILE_NAME,
          SLOT_LOG_DIRECTORY,
          ARCHIVE_LOG_DIRECTORY,
          RECOVERY_FILE,
          "log",
          "rows",
          "metadata",
          "tmp",
          "snapshot",
          "quarantine");

  private final Path root;
  private final FileChannel lockChannel;

  private DataDirectory(Path root, FileChannel lockChannel) {
    this.root = root;
    this.lockChannel = lockChannel;
  }

  /**
   * Locks {@code root}, which is created if it does not exist, and restricts it to its owner. A
   * directory of unrelated files is refused unchanged, since a node deletes files in its data
   * directory.
   */
  public static DataDirectory open(Path root) throws IOException {
    checkComplete(root);
    // A restore of several nodes marks the parent of their directories.
    checkComplete(root.toAbsolutePath().normalize().resolveSibling(""));
    return openForRestore(root);
  }

  /** Like {@link #open}, but accepts a directory that is marked as incomplete. */
  public static DataDirectory openForRestore(Path root) throws IOException {
    if (!Files.exists(root)) {
      DurableFiles.createDirectory(root);
    }
    checkContents(root);
    // The entries are restricted too, because the root of a mounted volume may have another owner.
    restrictToOwner(root);
    for (String name : listEntryNames(root)) {
      if (ENTRY_NAMES.contains(name)) {
        restrictToOwner(root.resolve(name));
      }
    }
    return new DataDirectory(root, DurableFiles.lockFile(root.resolve(LOCK_FILE), CREATE));
  }

  /** Refuses the output of a restore or backup that is running or was killed. */
  public static void checkComplete(Path directory) throws IOException {
    if (Files.exists(directory.resolve(INCOMPLETE_FILE))) {
      throw new IOException(
          directory
              + " is incomplete: the restore or backup that writes it is running or was"
              + " interrupted; wait for that command, or repeat it");
    }
  }

  /** Returns whether a node or a restore creates an entry called {@code name}. */
  public static boolean isEntryName(String name) {
    return ENTRY_NAMES.contains(name.replace(".tmp", ""));
  }

  private static void restrictToOwner(Path path) throws IOException {
    try {
      Set<PosixFilePermission> permissions = new HashSet<>(Files.getPosixFilePermissions(path));
      if (permissions.retainAll(PosixFilePermissions.fromString("rwx------"))) {
        Files.setPosixFilePermissions(path, permissions);
      }
    } catch (FileSystemException e) {
      LOGGER.warn("cannot restrict {} to its owner: {}", path, e.toString());
    }
  }

  /** Omits {@code lost+found}, so that the root of a new file system counts as empty. */
  public static List<String> listEntryNames(Path root) throws IOException {
    return DurableFiles.listDirectory(root).stream()
        .map(entry -> entry.getFileName().toString())
        .filter(name -> !name.equals("lost+found"))
        .toList();
  }

  private static void checkContents(Path root) throws IOException {
    if (!Files.isDirectory(root)) {
      throw new IOException("--data-dir " + root + " is not a directory");
    }
    List<String> names =
        listEntryNames(root).stream().filter(name -> !name.equals(INCOMPLETE_FILE)).toList();
    // The empty lock file is created first, so a partly initialized directory has it too.
    Path lockFile = root.resolve(LOCK_FILE);
    boolean hasLockFile = Files.isRegularFile(lockFile) && Files.size(lockFile) == 0;
    boolean claimed = names.contains(NODE_FILE) && (hasLockFile || names.contains("metadata"));
    boolean partlyInitialized = hasLockFile && names.stream().allMatch(DataDirectory::isEntryName);
    if (!names.isEmpty() && !claimed && !partlyInitialized) {
      throw new IOException(
          "--data-dir %s is not a Quorate data directory, and contains %s; use an empty or new directory"
              .formatted(root, String.join(", ", names.subList(0, Math.min(names.size(), 5)))));
    }
  }

  /** Refuses another node's directory, whose votes and log this node would take for its own. */
  public void claimForNode(int nodeId) throws IOException {
    String owner = readNodeFile();
    if (!owner.matches("[0-9]+")) {
      DurableFiles.replaceText(root.resolve(NODE_FILE), nodeId + "\n");
    } else if (!owner.equals(Integer.toString(nodeId))) {
      throw new IOException(root + " belongs to node " + owner + ", but --node-id is " + nodeId);
    }
  }

  /** Returns the ID of the directory's node, or {@link Member#NO_NODE} if it is unreadable. */
  int readNodeId() throws IOException {
    String owner = readNodeFile();
    return owner.matches("[0-9]{1,9}") ? Integer.parseInt(owner) : Member.NO_NODE;
  }

  private String readNodeFile() throws IOException {
    Path file = root.resolve(NODE_FILE);
    return Files.exists(file) ? readText(file).strip() : "";
  }

  private static String readText(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(channel.size()));
      DurableFiles.readOrZeroFill(channel, contents, 0);
      return new String(contents.array(), ISO_8859_1);
    }
  }

  public Path getRoot() {
    return root;
  }

  public Path getLogDirectory() {
    return root.resolve("log");
  }

  Path getSlotLogDirectory() {
    return root.resolve(SLOT_LOG_DIRECTORY);
  }

  Path getArchiveLogDirectory() {
    return root.resolve(ARCHIVE_LOG_DIRECTORY);
  }

  public Path getRowsDirectory() {
    return root.resolve("rows");
  }

  public Path getMetadataFile() {
    return root.resolve("metadata");
  }

  /** Returns the directory of files that no restart needs. */
  public Path getTemporaryDirectory() {
    return root.resolve("tmp");
  }

  public Path createTemporaryPath(String prefix) {
    return getTemporaryDirectory().resolve(prefix + "-" + UUID.randomUUID());
  }

  public void clearTemporaryDirectory() throws IOException {
    for (Path entry :
        DurableFiles.listDirectory(Files.createDirectories(getTemporaryDirectory()))) {
      try {
        DurableFiles.deleteRecursively(entry);
      } catch (IOException | UncheckedIOException e) {
        // Its thread may still be running, and then deletes it.
        LOGGER.warn("cannot delete {}: {}", entry, e.toString());
      }
    }
  }

  /** Returns the directory of a snapshot that has partly arrived. */
  Path getSnapshotDirectory() {
    return root.resolve("snapshot");
  }

  /** Returns where damaged files stay until a peer has replaced them: they may be the last copy. */
  Path getQuarantineDirectory() {
    return root.resolve("quarantine");
  }

  /** Moves the row store away atomically, so that the next start rebuilds it. */
  public void quarantineRows() throws IOException {
    DurableFiles.createDirectory(getQuarantineDirectory());
    Path target = getQuarantineDirectory().resolve(QUARANTINED_ROWS_PREFIX + UUID.randomUUID());
    DurableFiles.renameDurably(getRowsDirectory(), target);
  }

  /** Lists the files that {@link #quarantineRows} has moved. */
  List<Path> listQuarantinedRowFiles() throws IOException {
    List<Path> files = new ArrayList<>();
    if (Files.isDirectory(getQuarantineDirectory())) {
      for (Path entry : DurableFiles.listDirectory(getQuarantineDirectory())) {
        if (entry.getFileName().toString().startsWith(QUARANTINED_ROWS_PREFIX)) {
          try (Stream<Path> paths = Files.walk(entry)) {
            paths.filter(Files::isRegularFile).forEach(files::add);
          }
        }
      }
    }
    return files;
  }

  public long getUsableBytes() {
    return root.toFile().getUsableSpace();
  }

  /** Not {@link #INCOMPLETE_FILE}, which permits a restore to delete what may be the last copy. */
  void markRecoveryIncomplete() throws IOException {
    Files.write(root.resolve(RECOVERY_FILE), new byte[0]);
    DurableFiles.syncPath(root);
  }

  void markRecoveryComplete() throws IOException {
    Files.delete(root.resolve(RECOVERY_FILE));
    DurableFiles.syncPath(root);
  }

  /** Refuses a directory whose metadata and rows may belong to different clusters. */
  public void checkRecoveryComplete() throws IOException {
    if (Files.exists(root.resolve(RECOVERY_FILE))) {
      throw new IOException(
          "`quorate recover --new-cluster` was interrupted in " + root + "; repeat it");
    }
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }
}
