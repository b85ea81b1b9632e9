package org.ruvale.aggregator.standby;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.ruvale.aggregator.standby.CodeMatchCache.Entry;
import org.ruvale.engine.column.Column;
import org.ruvale.query.expression.ColumnEncoding;
import org.ruvale.query.expression.Input;
import org.ruvale.query.expression.RecordExpression;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.sharing.StandbyLayout;
import org.ruvale.wire.StandbyVote;

/**
 * The versions of one chunk, and their cached matches, that this worker can use in a session. From
 * the three workers' votes, each derives the same {@link AgreedChunk}.
 */
final class StandbyOffer {
  private record Version(AgreedChunk chunk, List<Optional<Entry>> matches) {}

  private final List<Input.HasCode> calls;
  private final CodeMatchCache cache;
  private final int partyIndex;
  private final List<Version> versions = new ArrayList<>();

  /**
   * Collects the stored versions of {@code chunk}.
   *
   * @param layouts the site's {@linkplain #isUsable usable} ones
   * @param calls all {@code has_code} calls of the query
   */
  StandbyOffer(
      SiteChunk chunk,
      List<SiteShares> layouts,
      List<Input.HasCode> calls,
      CodeMatchCache cache,
      int partyIndex) {
    this.calls = calls;
    this.cache = cache;
    this.partyIndex = partyIndex;
    for (SiteShares shares : layouts) {
      for (ChunkFile file : shares.listVersions(chunk)) {
        var version = new AgreedChunk(chunk, shares.getLayout(), file, new HashMap<>());
        versions.add(
            new Version(
                version,
                calls.stream()
                    .map(x -> cache.findEntry(version.createKey(x, partyIndex)))
                    .toList()));
      }
    }
  }

  /** Returns whether the operators of {@code committee} can compute {@code columns} from it. */
  static boolean isUsable(
      StandbyLayout layout,
      List<String> committee,
      List<Column> columns,
      DataDictionary dictionary) {
    return layout.getOperators().containsAll(committee)
        && columns.stream().allMatch(x -> areInputsStored(layout, x.expression(), dictionary));
  }

  /**
   * Fetches {@code chunk} unless this worker has a version of it, as when its triple stands in for
   * both homes. The future never fails, since the vote shows what is missing.
   */
  static CompletableFuture<Boolean> fetchIfMissing(SiteChunk chunk, List<SiteShares> layouts) {
    return layouts.stream().anyMatch(shares -> !shares.listVersions(chunk).isEmpty())
        ? CompletableFuture.completedFuture(true)
        : CompletableFuture.allOf(
                layouts.stream()
                    .map(shares -> shares.storeDurableVersion(chunk))
                    .toArray(CompletableFuture<?>[]::new))
            .handle((_, error) -> error == null);
  }

  StandbyVote.Chunk createVote() {
    var vote = StandbyVote.Chunk.newBuilder();
    for (Version version : versions) {
      vote.addVersionsBuilder()
          .setChunkId(version.chunk().file().getChunkId())
          .addAllCachedGenerations(
              version.matches().stream().map(x -> x.map(Entry::generation).orElse(0L)).toList());
    }
    return vote.build();
  }

  /** Returns the first version of the leader that all have. {@code votes} are in party order. */
  Optional<AgreedChunk> countVotes(List<StandbyVote.Chunk> votes) {
    for (StandbyVote.Version proposed : votes.getFirst().getVersionsList()) {
      List<StandbyVote.Version> common =
          votes.stream()
              .flatMap(vote ->
                  vote.getVersionsList().stream()
                      .filter(x -> x.getChunkId().equals(proposed.getChunkId()))
                      .limit(1))
              .toList();
      if (common.size() == votes.size()) {
        return versions.stream()
            .filter(x -> x.chunk().file().getChunkId().equals(proposed.getChunkId()))
            .findFirst()
            .map(version -> retainCommonMatches(version, common));
      }
    }
    return Optional.empty();
  }

  private AgreedChunk retainCommonMatches(Version version, List<StandbyVote.Version> votes) {
    for (int index = 0; index < calls.size(); index++) {
      int callIndex = index;
      Input.HasCode call = calls.get(index);
      version
          .matches()
          .get(index)
          .ifPresent(entry -> {
            if (votes.stream()
                .allMatch(x -> x.getCachedGenerations(callIndex) == entry.generation())) {
              version.chunk().matches().put(call, entry.plane());
            } else {
              cache.removeEntry(version.chunk().createKey(call, partyIndex), entry);
            }
          });
    }
    return version.chunk();
  }

  /**
   * Returns whether the site has shared each input as the query defines it, or with fewer levels.
   * An optional column that it has not shared is null in all its rows.
   */
  private static boolean areInputsStored(
      StandbyLayout layout, RecordExpression expression, DataDictionary dictionary) {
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
}
