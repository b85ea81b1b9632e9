package org.ruvale.circuit.expression;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.mpc.circuit.PlaintextCircuit;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Input;

/** Expressions compiled for plaintext bit planes, as sites evaluate them. Thread-safe. */
public final class ExpressionCircuit {
  private final Map<Input, BitVector> inputs = new LinkedHashMap<>();
  private final List<BitVector> outputs;
  private final PlaintextCircuit circuit;

  private ExpressionCircuit(List<Expression> expressions) {
    for (Expression input : Expression.listInputs(expressions)) {
      inputs.put(input.getInput(), BitVector.input(input.getRange().getWidth()));
    }
    outputs = expressions.stream().map(new ExpressionCompiler(inputs::get)::compile).toList();
    circuit = new PlaintextCircuit(listBits(List.copyOf(inputs.values())), listBits(outputs));
  }

  public static ExpressionCircuit compile(List<Expression> expressions) {
    return new ExpressionCircuit(expressions);
  }

  /**
   * Returns the words at {@code [expression][plane]} of {@code value - range.min()}.
   *
   * @param source returns an input's planes, least significant first, * of which absent ones are
   *     zero and those beyond its range's width are ignored
   */
  public long[][][] evaluate(Function<Input, long[][]> source, int wordCount) {
    long[][] inputPlanes =
        inputs.entrySet().stream()
            .flatMap(input ->
                Stream.concat(
                        Arrays.stream(source.apply(input.getKey())),
                        Stream.generate(() -> new long[wordCount]))
                    .limit(input.getValue().getWidth()))
            .toArray(long[][]::new);
    long[][] planes = circuit.evaluate(inputPlanes, wordCount);
    long[][][] results = new long[outputs.size()][][];
    for (int i = 0, start = 0; i < results.length; start += results[i++].length) {
      results[i] = Arrays.copyOfRange(planes, start, start + outputs.get(i).getWidth());
    }
    return results;
  }

  private static List<Bit> listBits(List<BitVector> vectors) {
    return vectors.stream().flatMap(vector -> vector.bits().stream()).toList();
  }
}
