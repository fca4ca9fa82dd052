package dev.quorate.cluster.resources;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** One control group for each node, under a directory that has the memory controller. */
record ControlGroups(Path parentDirectory) {
  /** Creates the groups of nodes 1 to {@code nodeCount}, each limited to {@code mebibytes}. */
  void createGroups(int nodeCount, int mebibytes) throws IOException {
    for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
      // A group that an earlier run left would keep that run's page cache and counters.
      Files.deleteIfExists(getDirectory(nodeId));
      Path directory = Files.createDirectory(getDirectory(nodeId));
      boolean isVersion2 = Files.exists(directory.resolve("cgroup.controllers"));
      Files.writeString(
          directory.resolve(isVersion2 ? "memory.max" : "memory.limit_in_bytes"), mebibytes + "M");
    }
  }

  /** Returns a command that enters the node's group, and then execs its arguments. */
  List<String> createCommandPrefix(int nodeId) {
    String processList = getDirectory(nodeId).resolve("cgroup.procs").toString();
    return List.of("sh", "-c", "echo $$ >\"$0\" && exec \"$@\"", processList);
  }

  private Path getDirectory(int nodeId) {
    return parentDirectory.resolve("node" + nodeId);
  }
}
