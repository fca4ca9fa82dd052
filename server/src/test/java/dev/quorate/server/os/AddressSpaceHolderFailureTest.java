package dev.quorate.server.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where the holder cannot start, the process goes on without a child. */
@Timeout(60)
class AddressSpaceHolderFailureTest {
  /** Starts the holder, and prints the number of its children. */
  static final class Parent {
    static void main() throws Exception {
      switch (System.getProperty("failure")) {
        case "architecture" -> {
          System.setProperty("os.arch", "s390x");
          AddressSpaceHolder.startChild();
        }
        default -> startWithOneFreeDescriptor();
      }
      System.out.println("children=" + ProcessHandle.current().children().count());
    }

    /** A class file takes one descriptor, and the pipe two. */
    private static void startWithOneFreeDescriptor() throws Exception {
      TestProcesses.runCommand("prlimit --nofile=512 --pid " + ProcessHandle.current().pid());
      Class.forName(AddressSpaceHolder.class.getName());
      Class.forName(Libc.class.getName());
      List<InputStream> files = new ArrayList<>();
      try {
        while (true) {
          files.add(new FileInputStream("/dev/null"));
        }
      } catch (IOException _) {
        files.removeLast().close();
      }
      AddressSpaceHolder.startChild();
      for (InputStream file : files) {
        file.close();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"architecture", "descriptors"})
  void continuesWithoutChild(String failure) throws Exception {
    Process parent = TestProcesses.startJvm(Parent.class, "-Dfailure=" + failure);

    assertThat(parent.inputReader().lines()).contains("children=0");
    assertThat(parent.waitFor()).isZero();
  }
}
