package dev.quorate.server.os;

import static dev.quorate.server.os.TestProcesses.runCommand;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class AddressSpaceHolderTest {
  private Process parent;
  private ProcessHandle holder;
  private Socket socket;

  /** Accepts a connection, starts the holder, and echoes until the connection closes. */
  static final class EchoServer {
    static void main() throws IOException {
      try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        System.out.println(listener.getLocalPort());
        try (Socket client = listener.accept()) {
          AddressSpaceHolder.startChild();
          client.getInputStream().transferTo(client.getOutputStream());
        }
      }
    }
  }

  @BeforeEach
  void startParent() throws Exception {
    parent = TestProcesses.startJvm(EchoServer.class);
    socket =
        new Socket(
            InetAddress.getLoopbackAddress(), Integer.parseInt(parent.inputReader().readLine()));
    socket.setSoTimeout(30_000);
    assertEcho();
    holder = parent.children().findFirst().orElseThrow();
    while (listHolderDescriptors().size() > 1) {
      Thread.sleep(10);
    }
  }

  @AfterEach
  void killProcesses() throws IOException {
    if (parent != null) {
      parent.children().forEach(ProcessHandle::destroyForcibly);
      parent.destroyForcibly();
    }
    if (holder != null) {
      holder.destroyForcibly();
      socket.close();
    }
  }

  @Test
  void closesSocketsOfKilledProcessBeforeItsMemoryIsFreed() throws Exception {
    // A second writer of its pipe keeps the holder from exiting.
    try (OutputStream _ = Files.newOutputStream(listHolderDescriptors().getFirst(), WRITE)) {
      parent.destroyForcibly();

      assertThat(socket.getInputStream().read()).isEqualTo(-1);
      parent.waitFor();
      assertThat(holderHasAddressSpace()).isTrue();
    }
    waitUntilHolderExits();
  }

  @Test
  void stoppedHolderExitsAfterItsParentIsKilled() throws Exception {
    runCommand("kill -STOP %d %d".formatted(parent.pid(), holder.pid()));
    parent.destroyForcibly();

    waitUntilHolderExits();
  }

  @Test
  void exitsAfterNormalExitOfParent() throws Exception {
    socket.close();

    assertThat(parent.waitFor()).isZero();
    waitUntilHolderExits();
  }

  @Test
  void runsNoSignalHandlerOfParent() throws Exception {
    runCommand("kill -TERM " + holder.pid() + " && kill -INT " + holder.pid());
    Thread.sleep(200);

    assertEcho();
    assertThat(holderHasAddressSpace()).isTrue();
  }

  /** The JVM's handler of these would start its crash report in the parent's memory. */
  @ParameterizedTest
  @ValueSource(strings = {"ILL", "BUS", "FPE", "SEGV"})
  void ignoresSynchronousSignal(String signal) throws Exception {
    runCommand("kill -%s %d".formatted(signal, holder.pid()));
    Thread.sleep(200);

    assertEcho();
    assertThat(holderHasAddressSpace()).isTrue();
    socket.close();
    assertThat(parent.waitFor()).isZero();
    waitUntilHolderExits();
  }

  @Test
  void leavesParentRunningWhenKilled() throws Exception {
    holder.destroyForcibly();
    waitUntilHolderExits();

    assertEcho();
  }

  @Test
  void holdsOnlyItsPipe() throws IOException {
    assertThat(Files.readSymbolicLink(listHolderDescriptors().getFirst()).toString())
        .startsWith("pipe:");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TERM", "KILL"})
  void exitsAfterSignalEndsParent(String signal) throws Exception {
    runCommand("kill -%s %d".formatted(signal, parent.pid()));

    assertThat(socket.getInputStream().read()).isEqualTo(-1);
    waitUntilHolderExits();
  }

  @Test
  void survivesPauseOfBothProcesses() throws Exception {
    runCommand("kill -STOP %d %d && kill -CONT %1$d %2$d".formatted(parent.pid(), holder.pid()));

    assertEcho();
    assertThat(holderHasAddressSpace()).isTrue();
  }

  private List<Path> listHolderDescriptors() throws IOException {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + holder.pid() + "/fd"))) {
      return descriptors.toList();
    }
  }

  private void assertEcho() throws IOException {
    socket.getOutputStream().write(7);
    assertThat(socket.getInputStream().read()).isEqualTo(7);
  }

  private void waitUntilHolderExits() throws InterruptedException {
    while (holderHasAddressSpace()) {
      Thread.sleep(10);
    }
  }

  private boolean holderHasAddressSpace() {
    try {
      return Files.readString(Path.of("/proc/" + holder.pid() + "/status"), ISO_8859_1)
          .contains("VmRSS");
    } catch (IOException _) {
      return false;
    }
  }
}
