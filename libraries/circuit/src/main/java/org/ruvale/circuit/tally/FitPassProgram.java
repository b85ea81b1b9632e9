package org.ruvale.circuit.tally;

import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.ruvale.circuit.QueryCircuit;
import org.ruvale.circuit.expression.ExpressionCompiler;
import org.ruvale.mpc.circuit.Bit;
import org.ruvale.mpc.circuit.BitVector;
import org.ruvale.mpc.circuit.Execution;
import org.ruvale.mpc.circuit.PlanePool;
import org.ruvale.mpc.circuit.SharedCircuit;
import org.ruvale.mpc.party.Party;
import org.ruvale.mpc.selftest.SelfTest;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Input;
import org.ruvale.query.plan.FitPass;
import org.ruvale.query.plan.Tabulation;

/** The circuit of one Newton step, with its public coefficients compiled in. It is thread-safe. */
public final class FitPassProgram {
  private final SharedCircuit circuit;
  private final TallyProgram tally;
  private final double sentBitsPerUnit;
  private final long memoryBitsPerUnit;
  private final BitSet usedPlanes = new BitSet();

  /** Compiles {@code pass} for the units of the plan's tabulation {@code source}. */
  public FitPassProgram(Tabulation source, FitPass pass, int partyIndex) {
    UnitFields sourceFields = new UnitFields(source);
    List<Expression> columns = source.listFitColumns();
    List<Bit> inputs = BitVector.input(sourceFields.getPlaneCount()).bits();
    var compiler =
        new ExpressionCompiler(input ->
            sourceFields.getValue(inputs, columns.get(((Input.VariableValue) input).index())));
    Bit isCounted = inputs.getFirst().and(compiler.compileCondition(pass.tabulation().filter()));
    UnitFields fields = new UnitFields(pass.tabulation());
    List<BitVector> values =
        fields.listExpressions().stream().map(x -> compiler.compile(x).and(isCounted)).toList();
    circuit =
        new SharedCircuit(
            partyIndex, inputs, fields.flattenUnit(new UnitFields.Unit(isCounted, values)));
    tally = new TallyProgram(pass.tabulation(), partyIndex);
    usedPlanes.set(0, fields.getPlaneCount());
    sentBitsPerUnit =
        (double) circuit.getSentBitsPerLane() + tally.estimateSentBitsPerUnit(usedPlanes);
    memoryBitsPerUnit =
        2L * sourceFields.getPlaneCount()
            + circuit.getMemoryBitsPerLane()
            + tally.estimateMemoryBitsPerUnit(usedPlanes);
  }

  /** Returns about what a party sends for {@code wordCount} words of units. */
  public long estimateSentBytes(int wordCount) {
    return (long) (sentBitsPerUnit * wordCount * Long.BYTES);
  }

  /** Returns the most words of a part whose planes fit {@link QueryCircuit#MAX_WORDS_PER_PASS}. */
  public int getMaxPartWords() {
    return Math.clamp(QueryCircuit.MAX_WORDS_PER_PASS / memoryBitsPerUnit, 1, Integer.MAX_VALUE);
  }

  public int getResultLength() {
    return tally.getResultLength();
  }

  /** Returns the self-tests of the protocols of {@link #computeTotals}. */
  public Set<SelfTest> listSelfTests() {
    return tally.listSelfTests(usedPlanes);
  }

  /** Returns additive shares modulo 2^64 of the pass's totals, with a checksum. */
  public long[] computeTotals(Party party, int dealer, List<UnitPlanes> parts) {
    long[] totals = new long[getResultLength()];

    for (UnitPlanes units : parts) {

      try (PlanePool pool = PlanePool.acquire()) {
        Execution execution = circuit.prepareExecution(units.planes(), units.wordCount(), pool);
        Execution.runAll(party, List.of(execution));
        tally.addTotals(
            party, dealer, usedPlanes, execution.viewOutputs(), units.wordCount(), pool, totals);
        execution.releaseOutputs();
      }
    }

    return totals;
  }
}
