package org.ruvale.query.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An immutable integer expression with the interval of its values. It has no nulls: the query
 * compiler lowers each SQL value to a value and a presence flag. Expressions form a directed
 * acyclic graph and are equal when their structure is. Build them with {@link Expressions}.
 */
public final class Expression {
  private final Operator operator;
  private final List<Expression> operands;
  private final List<Long> parameters;
  private final @Nullable Input input;
  private final Interval range;
  private final HashCode digest;

  Expression(
      Operator operator,
      List<Expression> operands,
      List<Long> parameters,
      @Nullable Input input,
      Interval range) {
    this.operator = operator;
    this.operands = List.copyOf(operands);
    this.parameters = List.copyOf(parameters);
    this.input = input;
    this.range = range;
    Hasher hasher = Hashing.sha256().newHasher().putInt(operator.getCode());
    hasher.putLong(range.min()).putLong(range.max()).putInt(parameters.size());
    parameters.forEach(hasher::putLong);
    operands.forEach(operand -> hasher.putBytes(operand.digest.asBytes()));
    if (input != null) {
      hasher.putString(RecordExpression.formatInput(input), UTF_8);
    }
    this.digest = hasher.hash();
  }

  /** Returns the distinct nodes under {@code roots}, each after its operands. */
  public static List<Expression> listNodes(Collection<Expression> roots) {
    var nodes = new ArrayList<Expression>();
    var listed = new HashSet<Expression>();
    var pending = new ArrayDeque<>(roots);
    while (!pending.isEmpty()) {
      Expression node = pending.getFirst();
      var missing = node.operands.stream().filter(operand -> !listed.contains(operand)).findFirst();
      if (missing.isPresent()) {
        pending.addFirst(missing.get());
      } else if (listed.add(pending.removeFirst())) {
        nodes.add(node);
      }
    }
    return nodes;
  }

  /** Returns the distinct {@code INPUT} nodes under {@code roots}. */
  public static List<Expression> listInputs(Collection<Expression> roots) {
    return listNodes(roots).stream().filter(node -> node.input != null).toList();
  }

  public Operator getOperator() {
    return operator;
  }

  public List<Expression> getOperands() {
    return operands;
  }

  public Expression getOperand(int index) {
    return operands.get(index);
  }

  public List<Long> getParameters() {
    return parameters;
  }

  /** Returns the leaf of an {@code INPUT} node. */
  public Input getInput() {
    return Objects.requireNonNull(input, "operator is not INPUT");
  }

  public Interval getRange() {
    return range;
  }

  public boolean isConstant() {
    return operator == Operator.CONSTANT;
  }

  /** Returns the SHA-256 digest of the structure. */
  public HashCode getDigest() {
    return digest;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Expression expression && digest.equals(expression.digest);
  }

  @Override
  public int hashCode() {
    return digest.asInt();
  }

  @Override
  public String toString() {
    return RecordExpression.format(this);
  }
}
