package org.ruvale.admission;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import org.ruvale.query.CompiledQuery;
import org.ruvale.query.QueryCompiler;
import org.ruvale.query.QuerySettings;
import org.ruvale.query.schema.DataDictionary;

/** Typical queries, with which nodes load and compile their code before the first real one. */
public final class WarmUpQueries {
  private WarmUpQueries() {}

  /** Compiles them for the default dictionary and 16 sites. */
  public static List<CompiledQuery> compileQueries() {
    var compiler =
        new QueryCompiler(
            new QuerySettings(
                DataDictionary.DEFAULT,
                IntStream.range(0, 16).mapToObj(index -> "site-" + index).toList(),
                BigDecimal.ONE,
                new BigDecimal("1e-9"),
                10));
    try {
      return Splitter.on("\n---\n")
          .splitToStream(
              Resources.toString(
                  Resources.getResource(WarmUpQueries.class, "warm-up-queries.yaml"), UTF_8))
          .map(compiler::compile)
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
