package org.ruvale.aggregator.standby;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.ruvale.aggregator.standby.CodeMatchCache.Entry;
import org.ruvale.engine.column.Column;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.RecordExpression;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.sharing.StandbyLayout;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.StandbySiteVote;
import org.ruvale.wire.StandbyVote;

/**
 * The standby shares and cached matches with which this worker can replace one site in a session.
 * From the three workers' votes, each derives the same {@link Agreement}.
 */
final class StandbyOffer {
  /**
   * What all three workers hold.
   *
   * @param matches the cached result of each call, which may have no chunks
   * @param generation marks the matches that the session computes
   */
  record Agreement(List<ChunkFile> chunks, List<Entry> matches, long generation) {}

  private final ControlWatermark watermark;
  private final StandbyLayout layout;
  private final List<Column> columns;
  private final CodeMatchCache cache;
  private final List<Input.HasCode> calls;
  private final List<Entry> matches;
  private final Map<ByteString, List<ChunkFile>> coveringsByDigest = new LinkedHashMap<>();

  StandbyOffer(
      ControlWatermark watermark,
      List<Column> columns,
      DataDictionary dictionary,
      SiteShares shares,
      CodeMatchCache cache) {
    this.watermark = watermark;
    this.columns = columns;
    this.cache = cache;
    layout = shares.getLayout();
    List<Input> inputs =
        columns.stream()
            .flatMap(column -> column.expression().listInputs().stream())
            .distinct()
            .toList();
    calls =
        inputs.stream()
            .filter(Input.HasCode.class::isInstance)
            .map(Input.HasCode.class::cast)
            .toList();
    matches = calls.stream().map(call -> cache.getEntry(createKey(call))).toList();
    if (columns.stream().allMatch(column -> areInputsStored(column.expression(), dictionary))) {
      shares
          .listCoverings(watermark.getRowCount())
          .forEach(chunks -> coveringsByDigest.put(computeDigest(chunks), chunks));
    }
  }

  StandbySiteVote createVote(boolean needed) {
    return StandbySiteVote.newBuilder()
        .setNeeded(needed)
        .addAllVersionDigests(coveringsByDigest.keySet())
        .addAllCachedGenerations(matches.stream().map(Entry::generation).toList())
        .build();
  }

  /** Returns an agreement if any worker needs the shares and all have a version in common. */
  Optional<Agreement> countVotes(List<StandbyVote> votes) {
    List<StandbySiteVote> siteVotes =
        votes.stream()
            .map(vote ->
                vote.getSitesOrDefault(watermark.getSite(), StandbySiteVote.getDefaultInstance()))
            .toList();
    if (siteVotes.stream().noneMatch(StandbySiteVote::getNeeded)) {
      return Optional.empty();
    }
    long generation =
        votes.stream()
                .mapToLong(StandbyVote::getGeneration)
                .reduce(0, (left, right) -> left ^ right)
            | 1;
    return coveringsByDigest.entrySet().stream()
        .filter(covering ->
            siteVotes.stream()
                .allMatch(vote -> vote.getVersionDigestsList().contains(covering.getKey())))
        .findFirst()
        .map(covering ->
            new Agreement(covering.getValue(), retainCommonMatches(siteVotes), generation));
  }

  void cacheMatch(int callIndex, Entry entry) {
    cache.addEntry(createKey(calls.get(callIndex)), entry);
  }

  void clearCachedMatches() {
    cache.invalidateSite(watermark.getSite());
  }

  long getWatermark() {
    return watermark.getRowCount();
  }

  StandbyLayout getLayout() {
    return layout;
  }

  List<Column> getColumns() {
    return columns;
  }

  List<Input.HasCode> getCalls() {
    return calls;
  }

  private List<Entry> retainCommonMatches(List<StandbySiteVote> votes) {
    List<Entry> common = new ArrayList<>();
    for (Entry entry : matches) {
      int index = common.size();
      if (votes.stream().allMatch(vote -> vote.getCachedGenerations(index) == entry.generation())) {
        common.add(entry);
      } else {
        cache.removeEntry(createKey(calls.get(index)), entry);
        common.add(Entry.EMPTY);
      }
    }
    return common;
  }

  /**
   * Returns whether the site has shared each input as the query defines it, or with fewer levels.
   * An optional column that it has not shared is null in all its rows.
   */
  private boolean areInputsStored(RecordExpression expression, DataDictionary dictionary) {
    return expression.listInputs().stream()
        .map(ColumnEncoding::getStoredColumn)
        .allMatch(name ->
            layout
                .findColumn(name)
                .map(placement ->
                    ColumnEncoding.findColumn(dictionary, name).stream()
                        .flatMap(DataDictionary.Column::listEarlierDefinitions)
                        .filter(column ->
                            column.countLevels() == 0
                                || column.countLevels()
                                    <= expression.findLevelCount(name).orElse(Integer.MAX_VALUE))
                        .map(StandbyLayout::formatDefinition)
                        .anyMatch(placement.column().getDefinition()::equals))
                .orElseGet(() -> DataDictionary.isOptional(name)));
  }

  private CodeMatchCache.Key createKey(Input.HasCode call) {
    return new CodeMatchCache.Key(watermark.getSite(), layout.getId(), call);
  }

  private static ByteString computeDigest(List<ChunkFile> chunks) {
    Hasher hasher = Hashing.sha256().newHasher();
    chunks.forEach(chunk -> hasher.putBytes(chunk.getChunkId().asReadOnlyByteBuffer()));
    return ByteString.copyFrom(hasher.hash().asBytes());
  }
}
