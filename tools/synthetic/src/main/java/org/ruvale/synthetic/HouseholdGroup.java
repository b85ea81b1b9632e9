package org.ruvale.synthetic;

import static org.ruvale.synthetic.Randomness.drawBernoulli;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The households of {@link #SIZE} consecutive person ids. A group depends only on the seed and its
 * index, which gives parallel generation and random access to persons.
 */
final class HouseholdGroup {
  static final int SIZE = 64;

  private static final double SINGLE_SHARE = 0.30;
  private static final double COUPLE_SHARE = 0.28;
  private static final WeightedSampler BIRTH_COUNTS = new WeightedSampler(40, 38, 17, 5);
  // Calibrated so that twins are 2% of persons.
  private static final double TWIN_BIRTH_RATE = 0.0335;
  private static final double NAMESAKE_SON_RATE = 0.06;
  private static final double NAMESAKE_DAUGHTER_RATE = 0.01;

  private static final double RELATED_TWIN_NAME_RATE = 0.1;

  private final Country country;
  private final RandomGenerator random;
  private final RandomGenerator twinNameRandom;
  private final long firstId;
  private final List<Person> persons = new ArrayList<>();

  private record Household(long id, String familyName, Address address) {}

  private HouseholdGroup(Country country, long seed, long groupIndex) {
    this.country = country;
    random = Randomness.createStream(seed, Randomness.Purpose.HOUSEHOLD_GROUP, groupIndex);
    twinNameRandom = Randomness.createStream(seed, Randomness.Purpose.TWIN_NAMES, groupIndex);
    firstId = groupIndex * SIZE;
  }

  /** Returns the first {@code personCount} persons of a group. */
  static List<Person> generatePersons(
      Country country, long seed, long groupIndex, int personCount) {
    HouseholdGroup group = new HouseholdGroup(country, seed, groupIndex);
    while (group.persons.size() < personCount) {
      group.addHousehold();
    }
    return group.persons.subList(0, personCount);
  }

  private void addHousehold() {
    Household household =
        new Household(
            firstId + persons.size(),
            country.familyNames().sampleName(random),
            country.geography().sampleAddress(random));
    double kind = random.nextDouble();
    if (kind < SINGLE_SHARE + COUPLE_SHARE) {
      double age = 19 + 50 * random.nextDouble() + 28 * random.nextDouble();
      boolean single = kind < SINGLE_SHARE;
      addAdult(household, single ? sampleSex() : "female", age);
      if (!single) {
        addAdult(household, "male", age + random.nextDouble(-1, 5));
      }
      return;
    }
    double motherAge = random.nextDouble(24, 72);
    Person mother = addAdult(household, "female", motherAge);
    Person father = addAdult(household, "male", motherAge + random.nextDouble(-2, 6));
    for (int birth = BIRTH_COUNTS.sampleIndex(random); birth >= 0; birth--) {
      LocalDate birthDate =
          getBirthDate(motherAge - random.nextDouble(19, Math.min(42, motherAge)));
      boolean twins = drawBernoulli(random, TWIN_BIRTH_RATE);
      String siblingName = "";
      for (int child = 0; child < (twins ? 2 : 1); child++) {
        String sex = sampleSex();
        boolean son = sex.equals("male");
        String parentName = (son ? father : mother).givenName();
        boolean namesake =
            drawBernoulli(random, son ? NAMESAKE_SON_RATE : NAMESAKE_DAUGHTER_RATE)
                && !parentName.equals(siblingName);
        siblingName =
            namesake
                ? parentName
                : country.getGivenNames(sex).sampleNameOtherThan(siblingName, random);
        Person added = addPerson(household, siblingName, sex, birthDate, twins, namesake);
        if (namesake && son) {
          renamePerson(father, father.givenName(), "Sr");
          renamePerson(added, added.givenName(), "Jr");
        }
      }
      if (twins && drawBernoulli(twinNameRandom, RELATED_TWIN_NAME_RATE)) {
        relateTwinNames(persons.get(persons.size() - 2), persons.getLast());
      }
    }
  }

  /** Gives twins one first word, as Maria Jose and Maria Luisa, or a name and its feminine form. */
  private void relateTwinNames(Person first, Person second) {
    if (first.namesake() || second.namesake()) {
      return;
    }
    if (first.sex().equals(second.sex())) {
      String firstWord = country.getGivenNames(first.sex()).sampleName(twinNameRandom);
      renamePerson(first, firstWord + " " + first.givenName(), "");
      renamePerson(second, firstWord + " " + second.givenName(), "");
    } else if (first.sex().equals("male")) {
      renamePerson(second, toFeminineForm(first.givenName()), "");
    } else {
      renamePerson(first, toFeminineForm(second.givenName()), "");
    }
  }

  private static String toFeminineForm(String name) {
    return name + (name.endsWith("a") ? "na" : "a");
  }

  private void renamePerson(Person person, String givenName, String suffix) {
    persons.set((int) (person.id() - firstId), person.withName(givenName, suffix));
  }

  private Person addAdult(Household household, String sex, double age) {
    String givenName = country.getGivenNames(sex).sampleName(random);
    return addPerson(household, givenName, sex, getBirthDate(age), false, false);
  }

  private Person addPerson(
      Household household,
      String givenName,
      String sex,
      LocalDate birthDate,
      boolean twin,
      boolean namesake) {
    persons.add(
        new Person(
            country,
            firstId + persons.size(),
            household.id(),
            givenName,
            household.familyName(),
            sex,
            birthDate,
            household.address(),
            twin,
            namesake,
            ""));
    return persons.getLast();
  }

  private String sampleSex() {
    double value = random.nextDouble();
    return value < 0.499 ? "female" : value < 0.998 ? "male" : "other";
  }

  private static LocalDate getBirthDate(double ageAtLastDay) {
    return Population.LAST_DAY.minusDays((long) (ageAtLastDay * 365.25));
  }
}
