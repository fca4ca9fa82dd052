package dev.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.Json;
import dev.quorate.server.NodeStatus;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusTableTest {
  @Test
  void trustsTheCoordinatorOfTheHighestTermAndListsSilentMembers() throws IOException {
    NodeStatus deposed = parse("{'node_id':1, 'role':'coordinator', 'term':1, 'members':[]}");
    NodeStatus current =
        parse(
            """
            {'node_id':2, 'role':'coordinator', 'term':2, 'replica_margin':2,
             'last_takeover':'redid 3, undid 4', 'field_of_a_later_release':0,
             'members':[{'node_id':1, 'peer_address':'a:1', 'voter':true},
                        {'node_id':2, 'peer_address':'b:1', 'voter':true},
                        {'node_id':3, 'peer_address':'c:1', 'voter':true, 'lag_events':77}]}
            """);

    assertThat(StatusTable.format(List.of(deposed, current)))
        .containsPattern("3 +c:1 +unreachable .* 77 ")
        .contains("2 of 3 voters are current, and a commit needs 2", "redid 3, undid 4");
  }

  @Test
  void showsPlacementsIfAnyIsDeclared() throws IOException {
    NodeStatus coordinator =
        parse(
            """
            {'node_id':1, 'role':'coordinator', 'members':[
              {'node_id':1, 'placement':{'region':'east', 'zone':'a', 'coordinator_priority':7}},
              {'node_id':2, 'placement':{'region':'', 'zone':'b', 'coordinator_priority':0}},
              {'node_id':3}]}
            """);

    assertThat(StatusTable.format(List.of(coordinator)))
        .containsPattern(
            "VERSION +REGION +ZONE +PRIORITY\n1 .* east +a +7\n2 .* - +b +0\n3 .* -\n");
  }

  @Test
  void showsVersionsAndRemovedNodes() throws IOException {
    NodeStatus coordinator =
        parse(
            """
            {'node_id':1, 'role':'coordinator', 'replica_margin':1, 'version':'7.8.9',
             'members':[{'node_id':1, 'peer_address':'a:1', 'voter':true}]}
            """);
    NodeStatus removed =
        parse("{'node_id':2, 'role':'candidate', 'waiting_reason':'silence', 'members':[]}");

    assertThat(StatusTable.format(List.of(coordinator, removed)))
        .containsPattern("coordinator .* 7.8.9")
        .containsPattern("candidate .* 0.1.0")
        .contains("Node 2 is not a member")
        .doesNotContain("silence");
  }

  @Test
  void namesTheMembersThatDelayTheNextClusterVersion() throws IOException {
    NodeStatus coordinator =
        parse(
            """
            {'node_id':1, 'role':'coordinator', 'replica_margin':2, 'cluster_version':1,
             'members':[{'node_id':1, 'connected':true, 'supported_cluster_version':2},
                        {'node_id':2, 'connected':true, 'supported_cluster_version':1},
                        {'node_id':3, 'connected':false, 'supported_cluster_version':2}]}
            """);
    assertThat(StatusTable.format(List.of(coordinator)))
        .contains("Cluster version: 1. Version 2 waits for nodes [2, 3]");
  }

  private static NodeStatus parse(String json) throws IOException {
    return Json.parse(json.replace('\'', '"'), NodeStatus.class);
  }
}
