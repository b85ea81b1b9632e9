package org.ruvale.encoding;

import static com.google.common.base.Preconditions.checkArgument;
import static org.ruvale.encoding.Fingerprints.MISSING;
import static org.ruvale.encoding.Fingerprints.hashParts;
import static org.ruvale.encoding.Fingerprints.hashText;
import static org.ruvale.linkage.EncodingLayout.ENTRY_WORDS;

import com.google.crypto.tink.util.SecretBytes;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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

  private final EntryWriter entryWriter;
  private final long site;
  private final EncodingSettings settings;
  private final NameCounts nameCounts;
  private final BlockSelector selector;
  private final long[] words;
  private final LongArrayList blocks = new LongArrayList();
  private final List<BlockKind> blockKinds = new ArrayList<>();

  public Encoder(
      SecretBytes linkageKey, String siteName, EncodingSettings settings, NameCounts nameCounts) {
    checkArgument(!siteName.isEmpty(), "siteName is empty");
    this.entryWriter = new EntryWriter(linkageKey);
    this.site = hashText(siteName);
    this.settings = settings;
    this.nameCounts = nameCounts;
    this.selector = new BlockSelector(settings, nameCounts);
    this.words = new long[settings.getSlotCount() * ENTRY_WORDS];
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
    NormalizedIdentity normalized = selector.parseIdentity(identity);
    // The class is that of the name as typed: a rare name beside a frequent one suggests a typo.
    double givenFrequency =
        PartValues.estimateFrequency(
            Feature.NAME, normalized.given().root(), settings.nameTable(), nameCounts);
    if (Name.getKnownSpellings().contains(normalized.given().spelling())) {
      givenFrequency = Math.max(givenFrequency, MIN_LISTED_NAME_FREQUENCY);
    }
    writeEntries(identity, selector.correctGivenName(normalized), givenFrequency);
    ByteBuffer buffer =
        ByteBuffer.wrap(output, offset, getEncodingBytes()).order(ByteOrder.LITTLE_ENDIAN);
    for (long word : words) {
      buffer.putLong(word);
    }
    return normalized.flags();
  }

  private void writeEntries(
      Identity identity, NormalizedIdentity normalized, double givenFrequency) {
    List<IdentifierKind> kinds = settings.extraIdentifiers();
    long[] identifiers = hashExtraIdentifiers(identity.extraIdentifiers());
    PartValues values = selector.computeValues(normalized);
    LongArrayList generalBlocks = selector.selectGeneralBlocks(values);
    blocks.clear();
    blockKinds.clear();
    addBlock(getPatientBlock(identity), BlockKind.PATIENT_ID);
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
    Arrays.fill(words, blocks.size() * ENTRY_WORDS, words.length, 0);
    writeUnsaltedFields(values, givenFrequency);
    sortEntries();
  }

  /**
   * Orders each run of entries of one kind by their keyed tokens. In the order of the passes, a
   * slot would give away its bucket, and so the sex of everyone in that block.
   */
  private void sortEntries() {
    for (int next = 1; next < blocks.size(); next++) {
      for (int index = next; index > 0 && isOutOfOrder(index); index--) {
        for (int word = index * ENTRY_WORDS; word < (index + 1) * ENTRY_WORDS; word++) {
          LongArrays.swap(words, word - ENTRY_WORDS, word);
        }
      }
    }
  }

  private boolean isOutOfOrder(int index) {
    return blockKinds.get(index - 1) == blockKinds.get(index)
        && words[(index - 1) * ENTRY_WORDS] > words[index * ENTRY_WORDS];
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
        identifiers[index] = hashParts(-1L - index, hashText(TextNormalizer.joinWords(value)));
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
    blockKinds.add(kind);
  }

  private void writeUnsaltedFields(PartValues values, double givenFrequency) {
    int givenClass = NameFrequency.GIVEN.getFrequencyClass(givenFrequency);
    int familyClass = NameFrequency.FAMILY.getFrequencyClass(values.getFrequency(Part.FAMILY));
    int residentCount =
        nameCounts.getCount(Feature.FULL_ADDRESS, values.getValue(Part.FULL_ADDRESS));
    for (int index = 0; index < blocks.size(); index++) {
      int offset = index * ENTRY_WORDS;
      SketchField.BLOCK_KIND.setValue(words, offset, blockKinds.get(index).ordinal());
      SketchField.GIVEN_CLASS.setValue(words, offset, givenClass);
      SketchField.FAMILY_CLASS.setValue(words, offset, familyClass);
      SketchField.INSTITUTION.setValue(
          words, offset, residentCount >= MIN_INSTITUTION_RESIDENTS ? 1 : 0);
    }
  }
}
