package org.ruvale.query.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.lang.reflect.RecordComponent;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ruvale.query.expression.Expression;
import org.ruvale.query.fit.FitPass;

/**
 * Hashes the parts of a plan. The digest seeds the noise, and two different values must never share
 * noise, so it covers every component of every record: a new field cannot be left out by mistake.
 */
public final class PlanDigest {
  /** Changes whenever a release gives any part of a plan another meaning, at sites or workers. */
  private static final String VERSION = "ruvale plan v2";

  private PlanDigest() {}

  public static HashCode computeDigest(List<?> parts) {
    Hasher hasher = Hashing.sha256().newHasher();
    putValue(hasher, List.of(VERSION, parts));
    return hasher.hash();
  }

  private static void putValue(Hasher hasher, @Nullable Object value) {
    switch (value) {
      case Expression expression -> hasher.putChar('E').putBytes(expression.getDigest().asBytes());
      case List<?> list -> {
        hasher.putChar('L').putInt(list.size());
        list.forEach(element -> putValue(hasher, element));
      }
      case Record record -> {
        putValue(hasher.putChar('R'), getTypeTag(record));
        for (RecordComponent component : COMPONENTS.get(record.getClass())) {
          Object componentValue = readComponent(record, component);
          // A plan without an optional last component keeps the digest that control has stored.
          if (componentValue != null) {
            putValue(hasher, componentValue);
          }
        }
      }
      case String text -> hasher.putChar('S').putInt(text.length()).putString(text, UTF_8);
      case Double number -> hasher.putChar('D').putDouble(number);
      case Long number -> hasher.putChar('I').putLong(number);
      case Integer number -> hasher.putChar('I').putLong(number);
      case Boolean flag -> hasher.putChar('B').putBoolean(flag);
      case Enum<?> constant -> putValue(hasher, constant.name());
      case null, default -> throw new IllegalStateException("cannot hash " + value);
    }
  }

  /** Control stores digests, so a renamed record keeps its tag. */
  private static String getTypeTag(Record record) {
    return switch (record) {
      case Release.Threshold _ -> "Gate";
      case FitPass.StatisticVector _ -> "Block";
      default -> record.getClass().getSimpleName();
    };
  }

  private static final ClassValue<RecordComponent[]> COMPONENTS =
      new ClassValue<>() {
        @Override
        protected RecordComponent[] computeValue(Class<?> type) {
          return type.getRecordComponents();
        }
      };

  private static @Nullable Object readComponent(Record record, RecordComponent component) {
    try {
      return component.getAccessor().invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read " + component, e);
    }
  }
}
