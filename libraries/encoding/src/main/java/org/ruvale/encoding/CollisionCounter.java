package org.ruvale.encoding;

import static org.ruvale.encoding.Fingerprints.MISSING;

import com.google.common.primitives.Booleans;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Counts the persons of one site who would share a coarse block with someone else. Such pairs are
 * what graph matching needs, so a network uses those blocks only while few persons have one. Needs
 * no key. Not thread-safe.
 */
public final class CollisionCounter {
  /** Bounds the comparisons in a large block. */
  private static final int MAX_COMPARED_MEMBERS = 16;

  /** One typo changes at most two letters of a name's multiset. */
  private static final int MAX_TYPO_DISTANCE = 2;

  private final BlockSelector selector;
  private final LongSet personFingerprints = new LongOpenHashSet();
  private final List<NormalizedIdentity> persons = new ArrayList<>();
  private final Long2ObjectMap<IntArrayList> membersByBlock = new Long2ObjectOpenHashMap<>();
  private final BitSet personsWithCollision = new BitSet();
  private final BitSet personsWithRelative = new BitSet();

  public CollisionCounter(EncodingSettings settings, NameCounts nameCounts) {
    selector = new BlockSelector(settings, nameCounts);
  }

  /** Adds a row. A repeated person counts once. */
  public void addIdentity(Identity identity) {
    NormalizedIdentity person = selector.correctGivenName(selector.parseIdentity(identity));
    if (!personFingerprints.add(person.hashPerson())) {
      return;
    }
    int index = persons.size();
    persons.add(person);
    int generalBlockCount = selector.selectGeneralBlocks(selector.computeValues(person)).size();
    for (long block :
        selector.selectSmallNetworkBlocks(person, BlockingPasses.COARSE, generalBlockCount)) {
      IntArrayList members = membersByBlock.computeIfAbsent(block, _ -> new IntArrayList(1));
      members.forEach((int member) -> comparePersons(member, index));
      if (members.size() < MAX_COMPARED_MEMBERS) {
        members.add(index);
      }
    }
  }

  public int getPersonCount() {
    return persons.size();
  }

  public int countPersonsWithCollision() {
    return personsWithCollision.cardinality();
  }

  /** Counts those who collide with a person of their family name and address. */
  public int countPersonsWithRelative() {
    return personsWithRelative.cardinality();
  }

  /** Two fields must differ beyond a typo, since one person's records often differ in one. */
  private void comparePersons(int leftIndex, int rightIndex) {
    NormalizedIdentity left = persons.get(leftIndex);
    NormalizedIdentity right = persons.get(rightIndex);
    boolean givenDiffers = isDifferent(left.given(), right.given()) && !isSwapped(left, right);
    boolean familyDiffers = isDifferent(left.family(), right.family()) && !isSwapped(left, right);
    boolean dateDiffers =
        isDifferent(Part.YEAR, left, right) && isDifferent(Part.MONTH_DAY, left, right);
    boolean addressDiffers = isDifferent(left.address(), right.address());
    if (Booleans.countTrue(givenDiffers, familyDiffers, dateDiffers, addressDiffers) < 2) {
      return;
    }
    personsWithCollision.set(leftIndex);
    personsWithCollision.set(rightIndex);
    if (isEqual(Part.FAMILY_SOUND, left, right)
        && (isEqual(Part.LOCATION, left, right) || isEqual(Part.BUILDING, left, right))) {
      personsWithRelative.set(leftIndex);
      personsWithRelative.set(rightIndex);
    }
  }

  private static boolean isSwapped(NormalizedIdentity left, NormalizedIdentity right) {
    return left.given().sound() == right.family().sound()
        || left.family().sound() == right.given().sound();
  }

  private static boolean isDifferent(Name left, Name right) {
    return isDifferent(left.sound(), right.sound())
        && Integer.bitCount(left.letters() ^ right.letters()) > MAX_TYPO_DISTANCE;
  }

  /** Two missing addresses differ too: in a network without any, nothing confirms a pair. */
  private static boolean isDifferent(Address left, Address right) {
    return left.equals(Address.MISSING) == right.equals(Address.MISSING)
        && !isEqual(left.streetPrefix(), right.streetPrefix())
        && !isEqual(left.streetSuffix(), right.streetSuffix())
        && !isEqual(left.postalCode(), right.postalCode())
        && !isEqual(left.city(), right.city());
  }

  private static boolean isDifferent(Part part, NormalizedIdentity left, NormalizedIdentity right) {
    return isDifferent(part.getValue(left), part.getValue(right));
  }

  private static boolean isDifferent(long left, long right) {
    return left != MISSING && right != MISSING && left != right;
  }

  private static boolean isEqual(Part part, NormalizedIdentity left, NormalizedIdentity right) {
    return isEqual(part.getValue(left), part.getValue(right));
  }

  private static boolean isEqual(long left, long right) {
    return left != MISSING && left == right;
  }
}
