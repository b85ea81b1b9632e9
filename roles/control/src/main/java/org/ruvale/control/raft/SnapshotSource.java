package org.ruvale.control.raft;

import com.google.protobuf.ByteString;
import java.io.IOException;
import org.ruvale.wire.ControlSnapshot;
import org.ruvale.wire.ControlSnapshotRead;

/** A member's snapshots, as another member downloads them. */
public interface SnapshotSource {
  /** Lists the newest snapshot; it has no files if there is none. */
  ControlSnapshot listSnapshot() throws IOException;

  /** Returns at least one byte of a listed file, unless its snapshots were deleted since. */
  ByteString readChunk(ControlSnapshotRead request) throws IOException;

  /** Asks the member to verify its newest snapshot, since a copy of it has failed its checksums. */
  void requestVerification() throws IOException;
}
