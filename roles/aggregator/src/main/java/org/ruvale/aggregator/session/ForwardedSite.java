package org.ruvale.aggregator.session;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.ruvale.engine.column.Column;
import org.ruvale.engine.layout.StagedRows;

/**
 * A site's shares as its row owner has sent them.
 *
 * @param chunkDigests see {@link SiteContribution#listChunkDigests}
 * @param rowsByGroup for each {@link ColumnGroup}
 */
record ForwardedSite(
    int sitePosition, Map<Column, ByteString> chunkDigests, List<StagedRows> rowsByGroup) {}
