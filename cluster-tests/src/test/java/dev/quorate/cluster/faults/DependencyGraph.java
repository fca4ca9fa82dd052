package dev.quorate.cluster.faults;

import dev.quorate.cluster.faults.Attempt.Result;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The "must precede" relation of committed transactions. It has no cycle if they serialize. */
final class DependencyGraph {
  private static final String REAL_TIME = "real-time";

  private final IdentityHashMap<Attempt, Vertex> transactions = new IdentityHashMap<>();
  private final List<Vertex> vertices = new ArrayList<>();

  private record Edge(Vertex source, String label) {}

  /** A transaction or, without one, an instant. */
  private static final class Vertex {
    final @Nullable Attempt transaction;
    final List<Edge> incomingEdges = new ArrayList<>();
    final List<Vertex> successors = new ArrayList<>();
    int unsortedPredecessorCount;

    Vertex(@Nullable Attempt transaction) {
      this.transaction = transaction;
    }

    void addSuccessor(Vertex target, String label) {
      successors.add(target);
      target.incomingEdges.add(new Edge(this, label));
      target.unsortedPredecessorCount++;
    }

    Edge findUnsortedEdge() {
      return incomingEdges.stream()
          .filter(edge -> edge.source().unsortedPredecessorCount > 0)
          .findFirst()
          .orElseThrow();
    }
  }

  void addTransaction(Attempt transaction) {
    transactions.put(transaction, addVertex(transaction));
  }

  private Vertex addVertex(@Nullable Attempt transaction) {
    vertices.add(new Vertex(transaction));
    return vertices.getLast();
  }

  /** Adds an edge if its ends are two different transactions of this graph. */
  void addEdge(@Nullable Attempt source, @Nullable Attempt target, String label) {
    Vertex sourceVertex = transactions.get(source);
    Vertex targetVertex = transactions.get(target);
    if (sourceVertex != null && targetVertex != null && !sourceVertex.equals(targetVertex)) {
      sourceVertex.addSuccessor(targetVertex, label);
    }
  }

  /**
   * Orders each acknowledged transaction before all that began later. The edges pass through a
   * chain of instants, which keeps their number linear.
   */
  void addRealTimeEdges() {
    NavigableMap<Long, Vertex> instants = new TreeMap<>();
    transactions.forEach((transaction, vertex) -> {
      if (transaction.result() == Result.ACKNOWLEDGED) {
        Vertex end = instants.computeIfAbsent(transaction.endNanos(), _ -> addVertex(null));
        vertex.addSuccessor(end, REAL_TIME);
      }
    });
    instants.forEach((nanos, instant) -> addEdgeFromInstant(instants.lowerEntry(nanos), instant));
    transactions.forEach((transaction, vertex) ->
        addEdgeFromInstant(instants.lowerEntry(transaction.startNanos()), vertex));
  }

  private static void addEdgeFromInstant(Map.@Nullable Entry<Long, Vertex> instant, Vertex target) {
    if (instant != null) {
      instant.getValue().addSuccessor(target, REAL_TIME);
    }
  }

  /** Sorts the graph topologically, and describes a cycle if some vertices remain. */
  Optional<String> findCycle() {
    Deque<Vertex> sortable = new ArrayDeque<>();
    vertices.stream().filter(vertex -> vertex.incomingEdges.isEmpty()).forEach(sortable::add);
    while (!sortable.isEmpty()) {
      for (Vertex successor : sortable.remove().successors) {
        if (--successor.unsortedPredecessorCount == 0) {
          sortable.add(successor);
        }
      }
    }
    return vertices.stream()
        .filter(vertex -> vertex.unsortedPredecessorCount > 0)
        .findFirst()
        .map(DependencyGraph::describeCycle);
  }

  /** Every unsorted vertex has an unsorted predecessor, so following them reaches a cycle. */
  private static String describeCycle(Vertex unsortedVertex) {
    Vertex first = unsortedVertex;
    for (Set<Vertex> visited = new HashSet<>(); visited.add(first); ) {
      first = first.findUnsortedEdge().source();
    }
    Deque<String> steps = new ArrayDeque<>();
    Vertex vertex = first;
    do {
      Edge edge = vertex.findUnsortedEdge();
      vertex = edge.source();
      if (vertex.transaction != null) {
        steps.addFirst(vertex.transaction + " -" + edge.label() + "->");
      }
    } while (!vertex.equals(first));
    return "cycle: " + String.join("\n    ", steps);
  }
}
