package org.ruvale.site.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.security.SecretKeys;
import org.ruvale.sharing.StandbyLayout;
import org.ruvale.site.SiteDirectory;
import org.ruvale.site.SiteSecrets;
import org.ruvale.site.input.InputFormat;
import org.ruvale.site.log.BackupFiles;
import org.ruvale.site.log.BatchEntries;
import org.ruvale.site.log.BatchLog;
import org.ruvale.site.log.LiveRows;
import org.ruvale.site.log.RecordIndex;
import org.ruvale.site.log.StoredBatch;
import org.ruvale.site.optout.OptOutList;
import org.ruvale.site.segment.BatchSummary;
import org.ruvale.site.segment.RowGroup;
import org.ruvale.site.segment.Segment;
import org.ruvale.storage.FileOutput;
import org.ruvale.storage.FileStore;
import org.ruvale.storage.ReplicatedStore;
import org.ruvale.storage.StoredFile;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.SiteOptOutChange;

/** One replica without a peer or control, which stores files as an upload does. */
public final class TestSite {
  private static final RecordSchema SCHEMA =
      new RecordSchema(
          DataDictionary.DEFAULT, List.of("health_number"), new StandbyLayout(List.of()));

  final Path segmentDirectory;
  public final BatchLog log;
  final RecordIndex index;
  final StoredRowIndexer indexer;
  RejectedRows rejectedRows;
  String patientPrefix;
  boolean recordsLiveRowDigests = true;
  List<Long> deferredSequences = List.of();
  UploadOptions.Snapshot snapshot;
  OptOutList optOuts;
  final SiteSecrets secrets;
  private final List<SiteOptOutChange> optOutChanges = new ArrayList<>();
  private final ImpliedWithdrawals impliedWithdrawals;
  private final FileStore store;
  private final UploadReader reader;
  private final PatientRecordLimit recordLimit;
  private final BirthDateIndex birthDates;
  private final PaddedPatientIds paddedIds;

  /** Creates an empty site whose key is derived from {@code name}. */
  public TestSite(Path parentDirectory, String name) throws IOException {
    var directory = new SiteDirectory(parentDirectory.resolve(name));
    segmentDirectory = directory.getSegmentDirectory();
    secrets =
        SiteSecrets.derive(
            purpose -> SecretKeys.createKey(Hashing.sha256().hashString(name + purpose, UTF_8)),
            List.of());
    store = FileStore.open(segmentDirectory, 0);
    log =
        new BatchLog(
            directory,
            new BatchEntries(directory.root(), new BackupFiles(directory), Clock.systemUTC()),
            new ReplicatedStore(store, name, Map::of),
            secrets);
    index = new RecordIndex(log, secrets::computeRecordKey, 3);
    var identities = new IdentityIndex(log, 3);
    birthDates = new BirthDateIndex(log, index, identities);
    paddedIds = new PaddedPatientIds(log, index);
    recordLimit = new PatientRecordLimit(log, index, identities);
    indexer = new StoredRowIndexer(log, index, identities, paddedIds);
    var environment =
        new Ingester.Environment(
            name, () -> null, Clock.systemUTC(), () -> SCHEMA, secrets, store, segmentDirectory, 3);
    reader =
        new UploadReader(
            environment,
            () -> new PatientResolver.History(log, index, log.getRowCount(), "opted-out"::equals));
    impliedWithdrawals = new ImpliedWithdrawals(environment, log, index, birthDates);
    optOuts = new OptOutList(secrets.patientKeys(), List.of());
  }

  void addOptOutChanges(List<SiteOptOutChange.Builder> changes) {
    changes.forEach(
        change -> optOutChanges.add(change.setTimeMillis(optOutChanges.size() + 1L).build()));
    optOuts = new OptOutList(secrets.patientKeys(), optOutChanges);
  }

  public BatchSummary ingestText(String csv) throws IOException, InterruptedException {
    return ingestFile(csv.getBytes(UTF_8), InputFormat.DEFAULT);
  }

  BatchSummary ingestFile(byte[] file, InputFormat format)
      throws IOException, InterruptedException {
    return ingestStream(new ByteArrayInputStream(file), format);
  }

  BatchSummary ingestStream(InputStream body, InputFormat format)
      throws IOException, InterruptedException {
    try (UploadReader.Upload upload =
            reader.readUpload(
                body, new UploadOptions(format, rejectedRows, snapshot, patientPrefix));
        var completed = impliedWithdrawals.completeBatch(upload, optOuts, log.getRowCount())) {
      completed
          .refusal()
          .ifPresent(refusal -> {
            throw refusal;
          });
      recordLimit.checkRows(completed.batch().rows(), log.getRowCount());
      paddedIds.checkRows(completed.batch().rows(), log.getRowCount());
      ChangeSet changes = findChanges(completed.batch());
      changes.checkRespelledWithdrawals();
      if (changes.getRowCount() == 0) {
        return changes.summarizeBatch();
      }
      long endRow = log.getRowCount();
      appendBatch(changes, upload.digest());
      return log.readSummary(log.getBatchOfRow(endRow));
    }
  }

  private ChangeSet findChanges(ParsedBatch batch) {
    long endRow = log.getRowCount();
    DefaultBirthDates dates = birthDates.findDefaultDates(batch, endRow);
    return new ChangeSet(
        batch, new StoredVersions(batch, dates, log, index, endRow, deferredSequences, 3));
  }

  private void appendBatch(ChangeSet changes, ByteString metadata) throws IOException {
    try (FileOutput output = store.create(Segment.FORMAT)) {
      changes.writeSegment(output, 3);
      StoredFile file =
          output.commit(digest -> SiteDirectory.getSegmentName(secrets.computeBatchDigest(digest)));
      ControlBatch.Builder entry =
          ControlBatch.newBuilder()
              .setSequence(log.getBatchCount())
              .setFirstRow(log.getRowCount())
              .setRowCount(changes.getRowCount())
              .setMetadata(metadata)
              .addAllRequiredSequences(
                  changes.listRequiredSequences(ControlWatermark.getDefaultInstance()))
              .setDigest(secrets.computeBatchDigest(file.digest()));
      if (recordsLiveRowDigests) {
        entry.setLiveRowDigest(new LiveRows(log, index).computeDigest(entry.build()));
      }
      log.appendBatch(entry.build());
    }
  }

  List<ControlBatch> listEntries() {
    return log.listBatches(0, log.getRowCount()).stream().map(StoredBatch::entry).toList();
  }

  public List<RowGroup> readRowGroups() {
    return log.listRowGroups(0, log.getRowCount()).map(log::readRowGroup).toList();
  }

  /** Returns the {@code record_id} of each stored row, in row order. */
  public List<String> readRecordIds() {
    return readRowGroups().stream()
        .flatMap(rowGroup -> Arrays.stream(rowGroup.readTexts("record_id")))
        .toList();
  }

  /** Returns a text column of all stored rows, ordered by {@code record_id} and then by row. */
  List<String> readTexts(String column) {
    return sortByRecordId(
        readRowGroups().stream()
            .flatMap(rowGroup -> Arrays.stream(rowGroup.readTexts(column)))
            .toList());
  }

  /** As {@link #readTexts}, for a value column. */
  List<Long> readValues(String column) {
    return sortByRecordId(
        readRowGroups().stream()
            .flatMap(rowGroup -> Arrays.stream(rowGroup.readValues(column)).boxed())
            .toList());
  }

  private <T> List<T> sortByRecordId(List<T> cells) {
    List<String> recordIds = readRecordIds();
    return IntStream.range(0, cells.size())
        .boxed()
        .sorted(Comparator.comparing(recordIds::get))
        .map(cells::get)
        .toList();
  }
}
