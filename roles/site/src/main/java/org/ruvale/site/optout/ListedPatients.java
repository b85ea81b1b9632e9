package org.ruvale.site.optout;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.hash.HashFunction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.ruvale.site.input.InputError;
import org.ruvale.site.input.PatientList;

/** A list of patients, compared with the ids of the site's stored rows. */
public final class ListedPatients {
  private static final int MAX_NOTED_LINE_COUNT = 20;

  private final HashFunction hashFunction;
  private final Map<PatientKey, Map.Entry<String, Long>> entries = new LinkedHashMap<>();
  private final ListMultimap<Long, PatientKey> storedKeysByAnySpelling;

  public ListedPatients(
      PatientList list, HashFunction hashFunction, PatientRecords records, long endRow) {
    this.hashFunction = hashFunction;
    list.linesById()
        .entrySet()
        .forEach(
            entry -> entries.putIfAbsent(PatientKey.hashId(hashFunction, entry.getKey()), entry));
    Set<Long> spellings =
        entries.keySet().stream().map(PatientKey::anySpelling).collect(Collectors.toSet());
    storedKeysByAnySpelling =
        Multimaps.index(
            records
                .listPatientIds(
                    id -> spellings.contains(PatientKey.hashAnySpelling(hashFunction, id)), endRow)
                .stream()
                .map(id -> PatientKey.hashId(hashFunction, id))
                .iterator(),
            PatientKey::anySpelling);
  }

  public Collection<PatientKey> getKeys() {
    return entries.keySet();
  }

  public boolean containsPatient(String patientId) {
    return entries.containsKey(PatientKey.hashId(hashFunction, patientId));
  }

  /** Returns a keyed hash of the set of patients. */
  public long computeDigest() {
    return entries.keySet().stream().mapToLong(PatientKey::exact).sum();
  }

  /**
   * Returns the stored patients who are not listed, but whose id is another spelling of a listed
   * one.
   */
  public List<PatientKey> listOtherSpellings() {
    return storedKeysByAnySpelling.values().stream()
        .filter(key -> !entries.containsKey(key))
        .distinct()
        .toList();
  }

  /** Rejects an unknown id that is probably a stored one in another spelling, or no id at all. */
  public void checkIds(OptOutList optOuts) {
    boolean hasTypicalId =
        entries.values().stream().map(Map.Entry::getKey).anyMatch(PatientList::looksLikeId);
    List<InputError> errors = new ArrayList<>();
    entries.forEach((key, entry) -> {
      if (isStored(key) || optOuts.hasExclusion(key)) {
        return;
      }
      if (storedKeysByAnySpelling.get(key.anySpelling()).stream()
          .anyMatch(stored -> !entries.containsKey(stored))) {
        String cause =
            "the site has no such patient, but one whose id differs only in leading zeros, letter case,"
                + " digit groups or spaces; write the id as the site's files do, and save the column as"
                + " text. If they are two patients, send both to opt-out (not to erase), undo the"
                + " other's opt-out, and send its records again";
        errors.add(new InputError(entry.getValue(), PatientList.COLUMN, cause));
      } else if (hasTypicalId
          && !optOuts.hasEntry(key)
          && !PatientList.looksLikeId(entry.getKey())) {
        String cause =
            "the site has no such patient, and the line looks like a header, a title or several ids; name a"
                + " header patient_id, remove the line, or send that id in a file of its own";
        errors.add(new InputError(entry.getValue(), PatientList.COLUMN, cause));
      }
    });
    PatientList.checkErrors(errors);
  }

  public List<PatientKey> listUnknownKeys() {
    return entries.keySet().stream().filter(key -> !isStored(key)).toList();
  }

  /** Returns a note with the number and first lines of {@code keys}; none for no key. */
  public List<String> describeLines(String subject, List<PatientKey> keys) {
    if (keys.isEmpty()) {
      return List.of();
    }
    return List.of(
        "%s: %d, on lines %s"
            .formatted(
                subject,
                keys.size(),
                keys.stream()
                    .limit(MAX_NOTED_LINE_COUNT)
                    .map(key -> requireNonNull(entries.get(key)).getValue().toString())
                    .collect(
                        Collectors.joining(
                            ", ", "", keys.size() > MAX_NOTED_LINE_COUNT ? ", ..." : ""))));
  }

  private boolean isStored(PatientKey key) {
    return storedKeysByAnySpelling.containsEntry(key.anySpelling(), key);
  }
}
