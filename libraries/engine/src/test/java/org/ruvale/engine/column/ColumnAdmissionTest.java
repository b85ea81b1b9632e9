package org.ruvale.engine.column;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.ruvale.query.expression.Expressions;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.Interval;
import org.ruvale.query.expression.RecordExpression;

class ColumnAdmissionTest {
  private final ColumnAdmission admission = new ColumnAdmission();

  @Test
  void admitsNarrowColumnOnlyInALaterSession() {
    assertThat(admission.admitColumn(createColumn("a", 1), 1)).isFalse();
    assertThat(admission.admitColumn(createColumn("a", 1), 1)).isFalse();
    assertThat(admission.admitColumn(createColumn("b", 1), 2)).isFalse();
    assertThat(admission.admitColumn(createColumn("a", 1), 2)).isTrue();
  }

  @Test
  void admitsWideColumnAtOnce() {
    assertThat(admission.admitColumn(createColumn("a", 1000), 1)).isTrue();
  }

  static Column createColumn(String name, long maxValue) {
    return Column.create(
        RecordExpression.of(
            Expressions.input(new Input.ColumnValue(name), new Interval(0, maxValue))));
  }
}
