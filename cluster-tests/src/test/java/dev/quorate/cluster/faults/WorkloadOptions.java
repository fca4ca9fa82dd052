package dev.quorate.cluster.faults;

import java.util.EnumSet;
import java.util.Set;
import picocli.CommandLine.Option;

/** The options that choose the clients of a run. */
final class WorkloadOptions {
  @Option(names = "--clients", split = ",", description = "The client groups.")
  Set<ClientGroup> groups = EnumSet.range(ClientGroup.LISTS, ClientGroup.AVOIDERS);

  @Option(
      names = "--cores",
      description = "The cores for one cluster and its clients, which set the load.")
  int coreCount = Capacity.getDefaultCoreCount();

  Capacity getCapacity() {
    return new Capacity(coreCount);
  }
}
