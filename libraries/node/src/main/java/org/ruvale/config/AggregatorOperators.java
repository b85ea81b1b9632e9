package org.ruvale.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A network's aggregator operators, and the committees that they form. An operator with share index
 * i holds the noise keys i and i - 1, and never the third. See docs/design/committees.md.
 */
public final class AggregatorOperators {
  public static final int MAX_ACTIVE_COUNT = Committee.SIZE + 1;

  private final List<String> admitted;
  private final Map<String, Integer> laterShareIndexes;
  private final Map<String, List<NodeDescriptor>> workersByOperator;
  private final List<String> active;
  private final Supplier<List<Committee>> committees = Suppliers.memoize(this::formCommittees);

  /**
   * Creates the view of a network description.
   *
   * @param admitted all operators that the network has ever had, in the order of admission
   * @param laterShareIndexes of those after the first three, whose share index is their list index
   */
  public AggregatorOperators(
      List<String> admitted, Map<String, Integer> laterShareIndexes, List<NodeDescriptor> nodes) {
    this.admitted = admitted;
    this.laterShareIndexes = laterShareIndexes;
    workersByOperator =
        nodes.stream()
            .filter(node -> node.role() == Role.AGGREGATOR)
            .collect(Collectors.groupingBy(NodeDescriptor::organization));
    active = admitted.stream().filter(workersByOperator::containsKey).toList();
  }

  /** Returns the operators that have workers, in the order of admission. The others are retired. */
  public List<String> listActive() {
    return active;
  }

  public List<NodeDescriptor> listWorkers(String operator) {
    return workersByOperator.getOrDefault(operator, List.of());
  }

  /**
   * Returns, for each worker index, the key from which its triple's home tasks follow. It is the
   * same in every committee, so a worker indexes the same slices for all of them.
   */
  public List<String> listTripleKeys() {
    return Lists.transform(listWorkers(active.getFirst()), NodeDescriptor::name);
  }

  /** Returns the permanent share index of {@code operator}, or -1 for another organization. */
  public int getShareIndex(String operator) {
    int listIndex = admitted.indexOf(operator);
    return listIndex < Committee.SIZE ? listIndex : laterShareIndexes.getOrDefault(operator, -1);
  }

  /** Returns the active operators with {@code shareIndex}. */
  public List<String> listActive(int shareIndex) {
    return active.stream().filter(operator -> getShareIndex(operator) == shareIndex).toList();
  }

  /**
   * Returns the share index for a new operator: the one with the fewest active operators, and of
   * those the last, since party 0 schedules the queries.
   */
  public int chooseShareIndex() {
    return Collections.min(
        IntStream.range(0, Committee.SIZE).boxed().toList().reversed(),
        Comparator.comparingInt(shareIndex -> listActive(shareIndex).size()));
  }

  /** Returns all committees, those without a substitute first. */
  public List<Committee> listCommittees() {
    return committees.get();
  }

  private List<Committee> formCommittees() {
    return Sets.combinations(new LinkedHashSet<>(active), Committee.SIZE).stream()
        .map(this::formCommittee)
        .sorted(Comparator.comparing(committee -> committee.findSubstitute().isPresent()))
        .toList();
  }

  /** Returns the committee that has exactly {@code operators}, in this party order. */
  public Optional<Committee> findCommittee(List<String> operators) {
    return listCommittees().stream().filter(x -> x.operators().equals(operators)).findFirst();
  }

  /** Of two members with one share index, the later one takes the party index that is left. */
  private Committee formCommittee(Set<String> members) {
    List<String> parties = new ArrayList<>(Collections.nCopies(Committee.SIZE, ""));
    List<String> substitutes = new ArrayList<>();
    for (String member : members) {
      if (parties.get(getShareIndex(member)).isEmpty()) {
        parties.set(getShareIndex(member), member);
      } else {
        substitutes.add(member);
      }
    }
    checkArgument(substitutes.size() <= 1, "%s have one share index", members);
    substitutes.forEach(substitute -> parties.set(parties.indexOf(""), substitute));
    return new Committee(
        List.copyOf(parties), List.copyOf(Lists.transform(parties, this::getShareIndex)));
  }
}
