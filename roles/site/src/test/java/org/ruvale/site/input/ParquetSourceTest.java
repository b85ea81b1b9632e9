package org.ruvale.site.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Resources;
import java.io.InputStream;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParquetSourceTest {
  /** The file has 12 columns, each one page of 100,000 texts of 1,000 characters. */
  @Test
  void readsPagesOfOverOneGibibyte(@TempDir Path directory) throws Exception {
    assumeTrue(ParquetSource.MEMORY_LIMIT_BYTES >= 3L << 30, "the machine has too little memory");

    try (InputStream input = Resources.getResource("parquet/large-pages.parquet").openStream();
        RowSource source = ParquetSource.open(input, InputFormat.DEFAULT, directory)) {
      assertThat(source.readRow().cells()).hasSize(12).containsOnly("x".repeat(1000));
    }
  }
}
