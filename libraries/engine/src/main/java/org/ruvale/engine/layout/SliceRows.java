package org.ruvale.engine.layout;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * The rows that a slice of another worker has at one site, in the order of its staging buffers. It
 * follows from the layout, so no site may see it.
 */
public final class SliceRows {
  private static final int INDEX_OVERHEAD_BYTES = 128;

  private final List<StagingIndex> indexes;
  private final int byteCount;

  private SliceRows(List<StagingIndex> indexes, int byteCount) {
    this.indexes = indexes;
    this.byteCount = byteCount;
  }

  /** Decodes {@link Slice#encodeRows}. */
  public static SliceRows decodeRows(int site, List<ByteString> encodings) {
    return new SliceRows(
        encodings.stream().map(encoding -> new StagingIndex(site, encoding)).toList(),
        encodings.stream()
            .mapToInt(x -> x.size() + INDEX_OVERHEAD_BYTES + Integer.BYTES * site)
            .sum());
  }

  public int countBytes() {
    return byteCount;
  }

  List<StagingIndex> getIndexes() {
    return indexes;
  }
}
