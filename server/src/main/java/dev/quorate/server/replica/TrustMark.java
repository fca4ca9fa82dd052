package dev.quorate.server.replica;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.quorate.storage.log.DurableFiles;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The operator's statement that a disk is current, which holds for one start.
 *
 * <p>A disk image has the mark too, so it is bound to three things that no image restores: the
 * machine's boot, the creation time of the lock file, and the absence of the file that its use
 * leaves in the memory directory.
 */
public final class TrustMark {
  static final String FILE_NAME = "trust-disk";

  private static final Logger LOGGER = LoggerFactory.getLogger(TrustMark.class);
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

  private TrustMark() {}

  /** Makes the next start vote without proof that the disk is current. */
  public static void create(DataDirectory directory) throws IOException {
    DurableFiles.replaceText(
        directory.getRoot().resolve(FILE_NAME), describeOrigin(directory) + UUID.randomUUID());
  }

  /** Deletes the mark, and returns whether there was one that holds for this start. */
  static boolean consume(DataDirectory directory, Path memoryDirectory) throws IOException {
    Path file = directory.getRoot().resolve(FILE_NAME);
    if (!Files.exists(file)) {
      return false;
    }
    byte[] contents = Files.readAllBytes(file);
    boolean isValid =
        new String(contents, ISO_8859_1).startsWith(describeOrigin(directory))
            && recordUse(memoryDirectory, UUID.nameUUIDFromBytes(contents));
    Files.delete(file);
    DurableFiles.syncPath(directory.getRoot());
    if (!isValid) {
      LOGGER.warn(
          "ignoring {}, which was used before, copied, or written before the last reboot; if this"
              + " disk is current, stop the node and run `quorate recover --trust-disk`",
          file);
    }
    return isValid;
  }

  private static String describeOrigin(DataDirectory directory) throws IOException {
    Path lockFile = directory.getRoot().resolve(DataDirectory.LOCK_FILE);
    return Files.readString(BOOT_ID_FILE)
        + Files.readAttributes(lockFile, BasicFileAttributes.class).creationTime()
        + "\n";
  }

  /** Returns false if the mark {@code id} has been used since the last reboot. */
  private static boolean recordUse(Path memoryDirectory, UUID id) {
    try {
      Files.createFile(memoryDirectory.resolve("quorate-trust-" + id));
    } catch (FileAlreadyExistsException _) {
      return false;
    } catch (IOException e) {
      // As with the high-water mark, a node can run without a memory directory.
      LOGGER.warn("cannot record the use of {}: {}", FILE_NAME, e.toString());
    }
    return true;
  }
}
