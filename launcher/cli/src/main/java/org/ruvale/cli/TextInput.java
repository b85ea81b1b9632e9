package org.ruvale.cli;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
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
      return Charset.forName(requireNonNullElse(text.getBOMCharsetName(), "UTF-8"))
          .newDecoder()
          .decode(ByteBuffer.wrap(text.readAllBytes()))
          .toString();
    } catch (CharacterCodingException e) {
      throw new IOException(
          "the input is neither UTF-8 nor UTF-16 with a byte-order mark; save it as UTF-8", e);
    }
  }
}
