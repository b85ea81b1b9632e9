package org.ruvale.cli;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/** Reads text that a user saved. Windows PowerShell writes UTF-16 with a byte-order mark. */
final class TextInput {
  private TextInput() {}

  static String readText(InputStream input) throws IOException {
    try (BOMInputStream text =
        BOMInputStream.builder()
            .setInputStream(input)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get()) {
      return new String(
          text.readAllBytes(),
          Charset.forName(requireNonNullElse(text.getBOMCharsetName(), "UTF-8")));
    }
  }
}
