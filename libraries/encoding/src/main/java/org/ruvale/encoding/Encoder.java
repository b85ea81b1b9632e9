package org.ruvale.encoding;

import static com.google.common.base.Preconditions.checkArgument;
import static org.ruvale.encoding.Fingerprints.MISSING;
import static org.ruvale.encoding.Fingerprints.hashParts;
import static org.ruvale.encoding.Fingerprints.hashText;
import static org.ruvale.linkage.EncodingLayout.ENTRY_BYTES;
import static org.ruvale.linkage.EncodingLayout.ENTRY_WORDS;

import com.google.crypto.tink.util.SecretBytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.ruvale.linkage.BlockKind;
import org.ruvale.linkage.NameFrequency;
import org.ruvale.linkage.SketchField;

/**
 * Turns identities into block-scoped encodings. The result is a pure function of the constructor's
 * arguments and the identity. Not thread-safe: create one for each thread.
 */
public final class Encoder {
  private static final int MIN_INSTITUTION_RESIDENTS = 12;

  /** Keeps a listed name out of the rarest class, whose names may be typos. */
  private static final double MIN_LISTED_NAME_FREQUENCY = 1e-4;

  private static final long SMALL_NETWORK_DOMAIN = hashText("small network");

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final EntryWriter entryWriter;
  private final long site;
  private final EncodingSettings settings;
  private final NameCounts nameCounts;
  private final EncodingCache cache;
  private final BlockSelector selector;
  private final long[] words;
  private final long[] sortKeys;
  private final LongArrayList blocks = new LongArrayList();
  private final IntArrayList blockKinds = new IntArrayList();

  /** Creates an encoder for few records. See {@link #createFactory} for a site's. */
  public Encoder(
      SecretBytes linkageKey, String siteName, EncodingSettings settings, NameCounts nameCounts) {
    this(linkageKey, siteName, settings, nameCounts, new EncodingCache(2));
  }

  private Encoder(
      SecretBytes linkageKey,
      String siteName,
      EncodingSettings settings,
      NameCounts nameCounts,
      EncodingCache cache) {
    checkArgument(!siteName.isEmpty(), "siteName is empty");
    this.entryWriter = new EntryWriter(linkageKey, settings.getSlotCount());
    this.site = hashText(siteName);
    this.settings = settings;
    this.nameCounts = nameCounts;
    this.cache = cache;
    this.selector = new BlockSelector(settings, nameCounts);
    this.words = new long[settings.getSlotCount() * ENTRY_WORDS];
    this.sortKeys = new long[settings.getSlotCount()];
  }

  /** Returns a thread-safe factory of encoders that share the encodings of frequent patients. */
  public static Supplier<Encoder> createFactory(
      SecretBytes linkageKey, String siteName, EncodingSettings settings, NameCounts nameCounts) {
    var cache = new EncodingCache(EncodingCache.DEFAULT_SLOT_COUNT);
    return () -> new Encoder(linkageKey, siteName, settings, nameCounts, cache);
  }

  public int getEncodingBytes() {
    return settings.getEncodingBytes();
  }

  /** Returns the mask of an identity's {@link DataQualityFlag}s. Needs no key. */
  public static int inspect(Identity identity) {
    return NormalizedIdentity.parse(identity, NameCounts.EMPTY).flags();
  }

  /** Returns whether an exact identifier is empty or on the stop list, and so links no records. */
  public static boolean isPlaceholderIdentifier(String identifier) {
    return NormalizedIdentity.isPlaceholderIdentifier(identifier);
  }

  /**
   * Writes {@link #getEncodingBytes()} bytes at {@code output[offset]}.
   *
   * @return the mask of the identity's {@link DataQualityFlag}s
   */
  public int encode(Identity identity, byte[] output, int offset) {
    long patientBlock = getPatientBlock(identity);
    EncodingCache.Entry cached = cache.findEntry(patientBlock, identity);
    if (cached != null) {
      System.arraycopy(cached.encoding(), 0, output, offset, cached.encoding().length);
      return cached.flags();
    }
    NormalizedIdentity normalized = selector.parseIdentity(identity);
    writeEntries(identity, patientBlock, normalized);
    writeSortedEntries(output, offset);
    if (normalized.frequent()) {
      cache.addEntry(
          patientBlock, identity, output, offset, offset + getEncodingBytes(), normalized.flags());
    }
    return normalized.flags();
  }

  private void writeEntries(Identity identity, long patientBlock, NormalizedIdentity typed) {
    NormalizedIdentity normalized = selector.correctGivenName(typed);
    List<IdentifierKind> kinds = settings.extraIdentifiers();
    long[] identifiers = hashExtraIdentifiers(identity.extraIdentifiers());
    PartValues values = selector.computeValues(normalized);
    LongArrayList generalBlocks = selector.selectGeneralBlocks(values);
    blocks.clear();
    blockKinds.clear();
    addBlock(patientBlock, BlockKind.PATIENT_ID);
    generalBlocks.forEach((long block) -> addBlock(block, BlockKind.DEMOGRAPHIC));
    if (settings.isMidSizeNetwork()) {
      selector
          .selectMidSizeBlocks(normalized, generalBlocks)
          .forEach((long block) -> addBlock(block, BlockKind.DEMOGRAPHIC));
    }
    for (int index = 0; index < identifiers.length; index++) {
      if (identifiers[index] != MISSING) {
        addBlock(
            identifiers[index],
            kinds.get(index) == IdentifierKind.PERSONAL
                ? BlockKind.PERSONAL_IDENTIFIER
                : BlockKind.HOUSEHOLD_IDENTIFIER);
      }
    }
    if (settings.smallNetwork()) {
      BlockingPasses passes =
          settings.coarseBlocks() ? BlockingPasses.COARSE : BlockingPasses.NARROW;
      for (long block :
          selector.selectSmallNetworkBlocks(normalized, passes, generalBlocks.size())) {
        addBlock(hashParts(SMALL_NETWORK_DOMAIN, block), BlockKind.SMALL_NETWORK);
      }
    }
    int personalIndex = kinds.indexOf(IdentifierKind.PERSONAL);
    entryWriter.writeEntries(
        blocks, normalized, personalIndex < 0 ? MISSING : identifiers[personalIndex], words);
    writeUnsaltedFields(values, typed.given());
  }

  /**
   * Orders each run of entries of one kind by their keyed tokens. In the order of the passes, a
   * slot would give away its bucket, and so the sex of everyone in that block.
   */
  private void writeSortedEntries(byte[] output, int offset) {
    int entryCount = blocks.size();
    // The index makes each key unique, and no difference of two keys overflows.
    for (int index = 0; index < entryCount; index++) {
      sortKeys[index] = (words[index * ENTRY_WORDS] >> (Byte.SIZE + 1) << Byte.SIZE) + index;
    }
    for (int start = 0, end; start < entryCount; start = end) {
      end = start + 1;
      while (end < entryCount && blockKinds.getInt(end) == blockKinds.getInt(start)) {
        end++;
      }
      for (int index = start; index < end; index++) {
        int target = offset + (start + computeRank(index, start, end)) * ENTRY_BYTES;
        for (int word = 0; word < ENTRY_WORDS; word++) {
          WORDS.set(output, target + word * Long.BYTES, words[index * ENTRY_WORDS + word]);
        }
      }
    }
    Arrays.fill(output, offset + entryCount * ENTRY_BYTES, offset + getEncodingBytes(), (byte) 0);
  }

  /** Counts the smaller keys, without a branch on the random tokens. */
  private int computeRank(int index, int start, int end) {
    long key = sortKeys[index];
    long rank = 0;
    for (int other = start; other < end; other++) {
      rank += (sortKeys[other] - key) >>> (Long.SIZE - 1);
    }
    return (int) rank;
  }

  private long[] hashExtraIdentifiers(List<String> values) {
    checkArgument(
        values.size() == settings.extraIdentifiers().size(),
        "identity has %s extraIdentifiers, expected %s",
        values.size(),
        settings.extraIdentifiers().size());
    long[] identifiers = new long[values.size()];
    for (int index = 0; index < identifiers.length; index++) {
      String value = values.get(index);
      if (!isPlaceholder(value)) {
        identifiers[index] = hashParts(-1L - index, new Words(value).hashAll());
      }
    }
    return identifiers;
  }

  /** A record without a patient number gets a block of its own, which looks like any other. */
  private long getPatientBlock(Identity identity) {
    String text =
        isPlaceholder(identity.patientId())
            ? "record " + identity.recordId()
            : "patient " + identity.patientId().strip();
    return hashParts(site, hashText(text));
  }

  private boolean isPlaceholder(String identifier) {
    return NormalizedIdentity.isPlaceholderIdentifier(identifier)
        || nameCounts.hasTrait(SiteTrait.SHARED_IDENTIFIER, hashText(identifier));
  }

  private void addBlock(long block, BlockKind kind) {
    blocks.add(block);
    blockKinds.add(kind.ordinal());
  }

  private void writeUnsaltedFields(PartValues values, Name typedGiven) {
    // The class is that of the name as typed: a rare name beside a frequent one suggests a typo.
    double givenFrequency = values.getNameFrequency(typedGiven.root());
    if (typedGiven.hasKnownSpelling()) {
      givenFrequency = Math.max(givenFrequency, MIN_LISTED_NAME_FREQUENCY);
    }
    int givenClass = NameFrequency.GIVEN.getFrequencyClass(givenFrequency);
    int familyClass = NameFrequency.FAMILY.getFrequencyClass(values.getFrequency(Part.FAMILY));
    int residentCount = values.getCount(Part.FULL_ADDRESS);
    for (int index = 0; index < blocks.size(); index++) {
      int offset = index * ENTRY_WORDS;
      SketchField.BLOCK_KIND.setValue(words, offset, blockKinds.getInt(index));
      SketchField.GIVEN_CLASS.setValue(words, offset, givenClass);
      SketchField.FAMILY_CLASS.setValue(words, offset, familyClass);
      SketchField.INSTITUTION.setValue(
          words, offset, residentCount >= MIN_INSTITUTION_RESIDENTS ? 1 : 0);
    }
  }
}
