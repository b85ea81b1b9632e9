package org.ruvale.circuit.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;
import org.ruvale.query.expression.Input;
import org.ruvale.query.plan.Plan;

/** Names expressions independently of how a plan numbers its columns and index values. */
final class DerivationKeys {
  private DerivationKeys() {}

  /** Returns a digest that determines the conjunction's value for any records. */
  static String computeKey(Plan plan, List<Expression> conjuncts) {
    Hasher hasher = Hashing.sha256().newHasher();
    conjuncts.stream()
        .map(conjunct -> computeKey(plan, conjunct))
        .sorted()
        .forEach(key -> hasher.putString(key, UTF_8));
    return hasher.hash().toString();
  }

  static String computeKey(Plan plan, Expression expression) {
    List<Expression> leaves =
        Expression.listInputs(List.of(expression)).stream()
            .sorted(Comparator.comparing(leaf -> describeLeaf(plan, leaf)))
            .toList();
    Expression renumbered =
        Expressions.replace(
            expression,
            node ->
                Optional.of(leaves.indexOf(node))
                    .filter(rank -> rank >= 0)
                    .map(rank -> Expressions.input(new Input.SharedColumn(rank), node.getRange())));
    Hasher hasher = Hashing.sha256().newHasher().putBytes(renumbered.getDigest().asBytes());
    leaves.forEach(leaf -> hasher.putString(describeLeaf(plan, leaf), UTF_8).putByte((byte) 0));
    return hasher.hash().toString();
  }

  private static String describeLeaf(Plan plan, Expression leaf) {
    return leaf.getInput() instanceof Input.IndexValue value
        ? "index " + computeKey(plan, requireNonNull(plan.index()).values().get(value.index()))
        : "column " + plan.columns().get(((Input.SharedColumn) leaf.getInput()).index()).text();
  }
}
