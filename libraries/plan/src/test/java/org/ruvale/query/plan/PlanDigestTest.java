package org.ruvale.query.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.expression.Expressions;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.expression.Operator;

/** Builds its samples by reflection, so they have every record component, including a new one. */
class PlanDigestTest {
  private static final String TEXT = "{}";

  @Test
  void everyComponentOfAPlanChangesItsDigest() {
    assertDistinctDigests(Plan.class, plan -> PlanDigest.hashPlan(TEXT, plan));
  }

  @Test
  void everyComponentOfAFitPassChangesItsDigest() {
    assertDistinctDigests(FitPass.class, PlanDigest::hashFitPass);
  }

  @Test
  void canonicalTextChangesTheDigest() {
    Plan plan = createSample(Plan.class);

    assertThat(PlanDigest.hashPlan("a", plan)).isNotEqualTo(PlanDigest.hashPlan("b", plan));
  }

  /** After a release, another digest needs another version in {@link PlanDigest}. */
  @Test
  void sampleDigestsArePinned() {
    assertThat(
            List.of(
                PlanDigest.hashPlan(TEXT, createSample(Plan.class)).toString(),
                PlanDigest.hashFitPass(createSample(FitPass.class)).toString()))
        .containsExactly(
            "e90c9b5ca710b3c7daacd0fd57759f0f668851940fd9edac826c0c75980e3c9b",
            "5fe9b8e5cec11cd5dfb0ed100eaea611efc648a1a7a9ef816e6f3f821bca36be");
  }

  /** The digest of an expression also orders the operands in the text of a stored column. */
  @Test
  void digestOfAnExpressionWithAllOperatorsIsPinned() {
    Expression day = Expressions.input(new Input.ColumnValue("day"), new Interval(0, 40_000));
    Expression other = Expressions.input(new Input.SharedColumn(1), new Interval(0, 50_000));
    Expression isLess = applyOperator(Operator.LESS, List.of(day, other));
    Expression isEqual = applyOperator(Operator.EQUAL, List.of(day, other));
    Expression flag = Expressions.input(new Input.ColumnPresent("day"), Interval.BOOLEAN);
    List<Expression> terms =
        List.of(
            applyOperator(Operator.NOT, List.of(flag)),
            applyOperator(Operator.AND, List.of(isLess, flag)),
            applyOperator(Operator.OR, List.of(isEqual, flag)),
            applyOperator(Operator.SUBTRACT, List.of(day, other)),
            Expressions.constant(3),
            applyOperator(Operator.MULTIPLY, List.of(day, other)),
            applyOperator(Operator.SELECT, List.of(flag, day, other)),
            applyOperator(Operator.MIN, List.of(day, other)),
            applyOperator(Operator.MAX, List.of(day, other)),
            applyOperator(Operator.STEP, List.of(day), 0L, 10L, 5L, 20L, 7L),
            applyOperator(Operator.WRAP, List.of(day), 0L, 4L),
            applyOperator(Operator.DIVIDE, List.of(day), 7L),
            applyOperator(Operator.REMAINDER, List.of(day), 7L),
            applyOperator(Operator.YEAR, List.of(day)),
            applyOperator(Operator.MONTH, List.of(day)));
    Expression sum =
        terms.stream().reduce((x, y) -> applyOperator(Operator.ADD, List.of(x, y))).orElseThrow();

    assertThat(Expression.listNodes(List.of(sum)))
        .extracting(Expression::getOperator)
        .contains(Operator.values());
    assertThat(sum.getDigest())
        .hasToString("52a4b84d69d55faa4db07e69b47b1431b24f5912dd0bcfda4f45c606ab0380af");
  }

  private static Expression applyOperator(
      Operator operator, List<Expression> operands, Long... parameters) {
    return Expressions.apply(operator, operands, List.of(parameters));
  }

  private static <T> T createSample(Class<T> type) {
    return type.cast(new SampleGenerator().listVariants(type).getFirst());
  }

  private static <T> void assertDistinctDigests(Class<T> type, Function<T, HashCode> hash) {
    List<Object> variants = new SampleGenerator().listVariants(type);
    var variantsByDigest = new HashMap<HashCode, Object>();
    for (Object variant : variants) {
      assertThat(variantsByDigest.put(hash.apply(type.cast(variant)), variant))
          .as("another value with the digest of %s", variant)
          .isNull();
    }
    assertThat(variants).hasSizeGreaterThan(50);
  }

  private static final class SampleGenerator {
    private final List<Type> enclosingRecords = new ArrayList<>();
    private int nextValue = 1;

    /** Returns a sample of {@code type}, and then all values that differ from it in one leaf. */
    List<Object> listVariants(Type type) {
      if (type instanceof ParameterizedType list && list.getRawType() == List.class) {
        Type element = list.getActualTypeArguments()[0];
        // A tabulation's periods have no periods of their own.
        return Collections.frequency(enclosingRecords, element) > 1
            ? List.of(List.of())
            : listListVariants(element);
      }
      Class<?> raw = (Class<?>) type;
      if (raw.isRecord()) {
        enclosingRecords.add(raw);
        List<Object> variants = listRecordVariants(raw);
        enclosingRecords.removeLast();
        return variants;
      }
      if (raw.isEnum()) {
        return List.of((Object[]) raw.getEnumConstants());
      }
      if (raw.isSealed()) {
        return Arrays.stream(raw.getPermittedSubclasses())
            .flatMap(subclass -> listVariants(subclass).stream())
            .toList();
      }
      int value = nextValue;
      nextValue += 2;
      return switch (raw.getSimpleName()) {
        case "int", "Integer" -> List.of(value, value + 1);
        case "long", "Long" -> List.of((long) value, value + 1L);
        case "double", "Double" -> List.of((double) value, Math.nextUp((double) value));
        case "boolean" -> List.of(true, false);
        case "String" -> List.of("text " + value, "text " + (value + 1));
        case "Expression" -> List.of(Expressions.constant(value), Expressions.constant(value + 1));
        case "HashCode" -> List.of(HashCode.fromInt(0)); // The digest itself is not encoded.
        default -> throw new AssertionError("no sample for " + raw);
      };
    }

    /** The sample has one element, or one of each subclass of a sealed {@code elementType}. */
    private List<Object> listListVariants(Type elementType) {
      List<Object> elements = listVariants(elementType);
      var classes = new ArrayList<Class<?>>();
      var sample = new ArrayList<Object>();
      for (Object element : elements) {
        if (element instanceof Record && !classes.contains(element.getClass())) {
          classes.add(element.getClass());
          sample.add(element);
        }
      }
      var variants = new ArrayList<Object>();
      if (sample.size() > 1) {
        variants.add(sample);
      }
      elements.forEach(element -> variants.add(List.of(element)));
      variants.add(List.of());
      variants.add(Collections.nCopies(2, elements.getFirst()));
      return variants;
    }

    private List<Object> listRecordVariants(Class<?> type) {
      var componentVariants = new ArrayList<List<Object>>();
      for (RecordComponent component : type.getRecordComponents()) {
        var values = new ArrayList<>(listVariants(component.getGenericType()));
        if (component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
          values.add(null);
        }
        componentVariants.add(values);
      }
      Object[] sample = componentVariants.stream().map(List::getFirst).toArray();
      var variants = new ArrayList<>(List.of(createRecord(type, sample)));
      for (int index = 0; index < sample.length; index++) {
        List<Object> values = componentVariants.get(index);
        for (Object value : values.subList(1, values.size())) {
          Object[] arguments = sample.clone();
          arguments[index] = value;
          variants.add(createRecord(type, arguments));
        }
      }
      return variants;
    }

    private static Object createRecord(Class<?> type, Object[] arguments) {
      try {
        return type.getDeclaredConstructor(
                Arrays.stream(type.getRecordComponents())
                    .map(RecordComponent::getType)
                    .toArray(Class<?>[]::new))
            .newInstance(arguments);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("cannot construct " + type, e);
      }
    }
  }
}
