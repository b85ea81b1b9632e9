package org.ruvale.scheduling;

import static java.util.Comparator.comparingDouble;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.ruvale.scheduling.Lateness.Finish;

/**
 * The leases of one query: events in, leases out. One thread uses it.
 *
 * <p>The leases form a tree. The children of a lease divide exactly its tasks, either because it
 * has failed or because it is late. So a lease or else all of its children win, and the winners
 * have each task once. See journal/decisions/task-scheduling.md.
 */
public final class QuerySchedule {
  /**
   * Backlogs differ by at most this many times a query's work, so one of two equal triples gets an
   * eighth of the tasks.
   */
  private static final double MAX_BACKLOG_RATIO = 1.5;

  /** A hedge adds a lease to every other triple, so only one in this many has one at a time. */
  private static final int LEASES_PER_HEDGE = 10;

  /** How the tasks are divided. */
  public enum Policy {
    EARLIEST_FINISH,
    /** For a warm-up: a hedge would take a cold triple's tasks away before it has cached them. */
    EARLIEST_FINISH_WITHOUT_HEDGES,
    /**
     * In turn, whatever the homes and the loads. That needs the least memory on the fullest worker.
     */
    ROUND_ROBIN
  }

  private enum State {
    FETCHING,
    /** It needs no site any more, and continues after the debit. */
    FETCHED,
    EVALUATED,
    /** It has failed or is revoked. */
    ENDED
  }

  private static final class Node {
    final Lease lease;
    final double grantedAtSeconds;
    final boolean isHedge;
    final List<Node> children = new ArrayList<>();
    final LeaseProgress progress = new LeaseProgress();
    State state = State.FETCHING;

    Node(Lease lease, double grantedAtSeconds, boolean isHedge) {
      this.lease = lease;
      this.grantedAtSeconds = grantedAtSeconds;
      this.isHedge = isHedge;
    }

    boolean isRunning() {
      return state == State.FETCHING || state == State.FETCHED;
    }

    boolean hasFetched() {
      return state == State.FETCHED || state == State.EVALUATED;
    }

    boolean hasEvaluated() {
      return state == State.EVALUATED;
    }
  }

  private record Choice(TripleGroup group, TaskDivision division) {}

  private final TripleLoads loads;
  private final double taskCost;
  private final Policy policy;
  private final List<Node> nodes = new ArrayList<>();
  private final List<Node> roots = new ArrayList<>();
  private final List<Finish> finishes = new ArrayList<>();
  private final List<Lease> revokedLeases = new ArrayList<>();
  private boolean isDebited;
  private double debitedAtSeconds = Double.NEGATIVE_INFINITY;

  public QuerySchedule(TripleLoads loads, double queryCost, Policy policy) {
    this.loads = loads;
    this.policy = policy;
    taskCost = queryCost / TaskPlacement.TASK_COUNT;
  }

  /**
   * Returns the new leases: of all tasks at first, and later of failed and of late ones. Call it
   * after each event, and several times a second.
   *
   * @param listGroups returns the groups that may get leases, and may return none
   */
  public List<Lease> grantLeases(Supplier<List<TripleGroup>> listGroups, double nowSeconds) {
    int firstIndex = nodes.size();
    synchronized (loads) {
      loads.advanceTime(nowSeconds);
      SlowTriples slowTriples = loads.getSlowTriples();
      UnaryOperator<TripleGroup> filterGroup =
          roots.isEmpty() ? x -> slowTriples.filterGroup(x, nowSeconds) : slowTriples::filterGroup;
      // Only a query that needs all memory, or a warm-up, uses the slow triples.
      Supplier<List<TripleGroup>> listFastGroups =
          policy != Policy.EARLIEST_FINISH
              ? listGroups
              : () -> listGroups.get().stream().map(filterGroup).toList();
      if (roots.isEmpty()) {
        chooseDivision(TaskPlacement.createAllTasks(), listFastGroups.get())
            .ifPresent(choice -> addLeases(choice, roots, false, nowSeconds));
        roots.forEach(root -> slowTriples.recordProbe(root.lease.triple(), nowSeconds));
      } else {
        roots.forEach(root -> repeatTasks(root, listFastGroups, nowSeconds));
      }
    }
    return nodes.subList(firstIndex, nodes.size()).stream().map(node -> node.lease).toList();
  }

  /** Returns, once each, the leases that can no longer win. Their triples should drop them. */
  public List<Lease> takeRevokedLeases() {
    List<Lease> leases = List.copyOf(revokedLeases);
    revokedLeases.clear();
    return leases;
  }

  public void recordFetched(Lease lease, double nowSeconds) {
    Node node = nodes.get(lease.index());
    if (node.state == State.FETCHING) {
      node.state = State.FETCHED;
      if (!isDebited) {
        recordFinish(node, nowSeconds);
      }
    }
  }

  /**
   * {@code share} is the part of its evaluation that {@code lease} has done, at its full speed. It
   * is 0 during the selection.
   */
  public void recordProgress(Lease lease, double share, double nowSeconds) {
    nodes.get(lease.index()).progress.addReport(share, nowSeconds);
  }

  /** Starts the evaluation. A lease that is still fetching has lost to its hedge. */
  public void recordDebit(double nowSeconds) {
    isDebited = true;
    debitedAtSeconds = nowSeconds;
    finishes.clear();
    roots.forEach(root -> revokeLosers(root, Node::hasFetched, nowSeconds));
  }

  public void recordEvaluated(Lease lease, double nowSeconds) {
    Node node = nodes.get(lease.index());
    if (node.isRunning()) {
      loads.removeLease(lease, true, nowSeconds);
      node.state = State.EVALUATED;
      recordFinish(node, nowSeconds);
      loads.getSlowTriples().recordWin(lease.triple(), node.grantedAtSeconds, nowSeconds);
      roots.forEach(root -> revokeLosers(root, Node::hasEvaluated, nowSeconds));
    }
  }

  /** Revokes a lease that has failed, or whose partial sum is lost. */
  public void recordFailure(Lease lease, double nowSeconds) {
    revokeLease(nodes.get(lease.index()), nowSeconds);
  }

  /** Revokes all leases. */
  public void close(double nowSeconds) {
    nodes.forEach(node -> revokeLease(node, nowSeconds));
  }

  /** Returns the leases that have neither failed nor been revoked. */
  public List<Lease> listLiveLeases() {
    return nodes.stream().filter(x -> x.state != State.ENDED).map(x -> x.lease).toList();
  }

  public boolean isFetching(Lease lease) {
    return nodes.get(lease.index()).state == State.FETCHING;
  }

  /** Returns whether {@code lease} was granted beside another one of the same tasks. */
  public boolean isHedge(Lease lease) {
    return nodes.get(lease.index()).isHedge;
  }

  /** Returns whether each task has a lease that needs no site any more. */
  public boolean isFetched() {
    return isCovered(roots, Node::hasFetched);
  }

  public boolean isEvaluated() {
    return isCovered(roots, Node::hasEvaluated);
  }

  /**
   * Returns the leases that are expected to win, which have each task exactly once. Returns none if
   * a task has no lease.
   */
  public List<Lease> listWinners() {
    List<Lease> winners = new ArrayList<>();
    if (isCovered(roots, node -> node.state != State.ENDED)) {
      collectWinners(roots, winners);
    }
    return winners;
  }

  private static void collectWinners(List<Node> siblings, List<Lease> winners) {
    for (Node node : siblings) {
      if (node.state == State.ENDED) {
        collectWinners(node.children, winners);
      } else {
        winners.add(node.lease);
      }
    }
  }

  private static boolean isCovered(List<Node> siblings, Predicate<Node> isDone) {
    return !siblings.isEmpty()
        && siblings.stream().allMatch(x -> isDone.test(x) || isCovered(x.children, isDone));
  }

  private void repeatTasks(Node node, Supplier<List<TripleGroup>> listGroups, double nowSeconds) {
    if (node.state == State.ENDED && node.children.isEmpty()) {
      chooseRetry(node.lease, listGroups.get())
          .ifPresent(choice -> addLeases(choice, node.children, false, nowSeconds));
    } else if (node.state == State.ENDED) {
      node.children.forEach(child -> repeatTasks(child, listGroups, nowSeconds));
    } else if (node.children.isEmpty() && policy == Policy.EARLIEST_FINISH) {
      hedgeIfLate(node, listGroups, nowSeconds);
    }
  }

  /**
   * Repeats a lease whole if its triple is usable. Its tasks have their other homes on all triples,
   * so dividing every failed lease would multiply the leases by the size of the group.
   */
  private Optional<Choice> chooseRetry(Lease lease, List<TripleGroup> groups) {
    return groups.stream()
        .filter(group -> group.usableTriples().contains(lease.triple()))
        .findFirst()
        .map(group ->
            new Choice(
                group, TaskDivision.create(Map.of(lease.triple(), lease.tasks()), this::getSpeed)))
        .or(() -> chooseDivision(lease.tasks(), groups));
  }

  /** Gives a lease's tasks to their other homes, if it is late or its triple is slow. */
  private void hedgeIfLate(Node node, Supplier<List<TripleGroup>> listGroups, double nowSeconds) {
    if (!(isDebited ? node.isRunning() : node.state == State.FETCHING)) {
      return;
    }
    String triple = node.lease.triple();
    Supplier<Optional<Choice>> chooseHedge =
        () -> chooseDivision(node.lease.tasks(), removeTriple(listGroups.get(), triple));
    Optional<Choice> hedge = chooseLateHedge(node, chooseHedge, nowSeconds);
    SlowTriples slowTriples = loads.getSlowTriples();
    // The debit would revoke an earlier hedge of a lease that has fetched.
    if (hedge.isEmpty() && isDebited && slowTriples.containsTriple(triple)) {
      hedge =
          chooseHedge
              .get()
              .filter(x ->
                  x.division().tasksByTriple().keySet().stream()
                      .noneMatch(slowTriples::containsTriple));
    }
    if (countHedgedLeases() < Math.ceilDiv(roots.size(), LEASES_PER_HEDGE)) {
      hedge.ifPresent(choice -> addLeases(choice, node.children, true, nowSeconds));
    }
  }

  /** Before the debit, a hedge is over once either side has fetched. */
  private long countHedgedLeases() {
    return nodes.stream()
        .filter(x -> x.isRunning() && !x.children.isEmpty())
        .filter(x -> isDebited || !isCovered(List.of(x), Node::hasFetched))
        .count();
  }

  /** Returns a hedge that would finish before the lease, and records whether its triple is slow. */
  private Optional<Choice> chooseLateHedge(
      Node node, Supplier<Optional<Choice>> chooseHedge, double nowSeconds) {
    int medianIndex = (roots.size() - 1) / 2;
    if (finishes.size() <= medianIndex) {
      return Optional.empty();
    }
    Lateness lateness =
        Lateness.estimateLateness(
            node.lease,
            node.progress,
            finishes.get(medianIndex),
            computeStageSeconds(node, nowSeconds),
            nowSeconds);
    if (lateness.showsSlowTriple()) {
      loads.getSlowTriples().addTriple(node.lease.triple(), nowSeconds);
    }
    return lateness.isLate()
        ? chooseHedge.get().filter(x -> lateness.isHedgeFaster(x.division(), loads))
        : Optional.empty();
  }

  private static List<TripleGroup> removeTriple(List<TripleGroup> groups, String triple) {
    return groups.stream()
        .map(group ->
            new TripleGroup(
                group.placement(),
                group.usableTriples().stream().filter(other -> !other.equals(triple)).toList()))
        .filter(group -> !group.usableTriples().isEmpty())
        .toList();
  }

  /** Divides {@code tasks} within the group that has the least backlog. */
  private Optional<Choice> chooseDivision(BitSet tasks, List<TripleGroup> groups) {
    List<TripleGroup> rotatedGroups = new ArrayList<>(groups);
    Collections.rotate(rotatedGroups, loads.takeTurn());
    return rotatedGroups.stream()
        .min(comparingDouble(this::estimateBacklogSeconds))
        .map(group -> new Choice(group, divideTasks(tasks, group)));
  }

  private TaskDivision divideTasks(BitSet tasks, TripleGroup group) {
    if (policy == Policy.ROUND_ROBIN) {
      return TaskDivision.dealTasks(tasks, group);
    }
    if (!roots.isEmpty()) {
      return TaskDivision.divideTasks(tasks, group, this::getSpeed);
    }
    // Only another lease of the query shows that one is late, so no backlog may leave a triple out.
    List<String> triples = group.usableTriples();
    double maxBacklogSeconds =
        triples.stream().mapToDouble(loads::estimateBacklogSeconds).min().orElseThrow()
            + MAX_BACKLOG_RATIO
                * taskCost
                * tasks.cardinality()
                / triples.stream().mapToDouble(loads::getRate).sum();
    Function<String, TaskDivision.Speed> getSpeed =
        triple -> getSpeed(triple).limitBacklog(maxBacklogSeconds);
    return loads
        .getRecentDivisions()
        .chooseDivision(group, TaskDivision.divideTasks(tasks, group, getSpeed), getSpeed);
  }

  private double estimateBacklogSeconds(TripleGroup group) {
    return group.usableTriples().stream()
        .mapToDouble(loads::estimateBacklogSeconds)
        .average()
        .orElseThrow();
  }

  private TaskDivision.Speed getSpeed(String triple) {
    return new TaskDivision.Speed(
        loads.estimateBacklogSeconds(triple), taskCost / loads.getRate(triple));
  }

  private void addLeases(Choice choice, List<Node> siblings, boolean isHedge, double nowSeconds) {
    List<String> rowOwners = loads.selectRowOwners(choice.group().usableTriples());
    choice
        .division()
        .tasksByTriple()
        .forEach((triple, tasks) -> {
          BitSet homeTasks = choice.group().placement().getHomeTasks(triple);
          homeTasks.or(tasks);
          double cost = taskCost * tasks.cardinality();
          var lease = new Lease(nodes.size(), triple, tasks, homeTasks, rowOwners, cost);
          nodes.add(new Node(lease, nowSeconds, isHedge));
          siblings.add(nodes.getLast());
          loads.addLease(lease, nowSeconds);
        });
  }

  private void recordFinish(Node node, double nowSeconds) {
    if (node.lease.index() < roots.size()) {
      finishes.add(
          new Finish(
              computeStageSeconds(node, nowSeconds),
              node.lease.tasks().cardinality(),
              node.progress.getEndShare()));
    }
  }

  private double computeStageSeconds(Node node, double nowSeconds) {
    return nowSeconds - Math.max(node.grantedAtSeconds, debitedAtSeconds);
  }

  /** Of a lease and its children, revokes the side that the other has made unnecessary. */
  private void revokeLosers(Node node, Predicate<Node> isDone, double nowSeconds) {
    if (isDone.test(node)) {
      revokeChildren(node, nowSeconds);
    } else {
      if (isCovered(node.children, isDone)) {
        if (node.isRunning()) {
          loads.getSlowTriples().recordLoss(node.lease.triple());
        }
        revokeLease(node, nowSeconds);
      }
      node.children.forEach(child -> revokeLosers(child, isDone, nowSeconds));
    }
  }

  private void revokeChildren(Node node, double nowSeconds) {
    for (Node child : node.children) {
      revokeLease(child, nowSeconds);
      revokeChildren(child, nowSeconds);
    }
    node.children.clear();
  }

  private void revokeLease(Node node, double nowSeconds) {
    if (node.isRunning()) {
      loads.removeLease(node.lease, false, nowSeconds);
    }
    if (node.state != State.ENDED) {
      revokedLeases.add(node.lease);
      node.state = State.ENDED;
    }
  }
}
