package org.ruvale.aggregator.standby;

import java.util.Map;
import org.ruvale.mpc.party.SharedPlane;
import org.ruvale.query.expression.Input;
import org.ruvale.sharing.StandbyLayout;

/**
 * A version of a chunk that all three workers of a triple hold.
 *
 * @param matches the results of {@code has_code} calls that all three hold; it grows in the session
 */
record AgreedChunk(
    SiteChunk chunk,
    StandbyLayout layout,
    ChunkFile file,
    Map<Input.HasCode, SharedPlane> matches) {
  CodeMatchCache.Key createKey(Input.HasCode call, int partyIndex) {
    return new CodeMatchCache.Key(chunk, file.getChunkId(), call, partyIndex);
  }
}
