package dev.quorate.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ScramDecoysTest {
  @Test
  void saltDependsOnlyOnTheClusterSecretAndTheUser() {
    ScramDecoys firstNode = new ScramDecoys("the cluster's sécret");

    assertThat(firstNode.createVerifier("nobody").salt())
        .isEqualTo(new ScramDecoys("the cluster's sécret").createVerifier("nobody").salt())
        .isNotEqualTo(firstNode.createVerifier("other").salt())
        .isNotEqualTo(new ScramDecoys("another cluster's secret").createVerifier("nobody").salt());
  }
}
