package org.ruvale.encoding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.encoding.TestIdentities.LARGE_NETWORK;
import static org.ruvale.encoding.TestIdentities.parseIdentity;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CollisionCounterTest {
  private static final String BASE = "Ada|Okafor|1980-02-03|F|12 Oak Street|Leeds|LS1 4AB";

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "repeated row,Ada|Okafor|1980-02-03|F|12 Oak Street|Leeds|LS1 4AB,1,0,0",
    "typos and move,Ada|Pkafor|1980-02-13|F|7 Mill Lane|York|YO1 7HH,2,0,0",
    "swapped names,Okafor|Ada|1980-02-03|F|7 Mill Lane|York|YO1 7HH,2,0,0",
    "wrong given name,Chinwe|Okafor|1980-02-03|F|12 Oak Street|Leeds|LS1 4AB,2,0,0",
    "no common block,Chinwe|Eze|1951-07-19|F|7 Mill Lane|York|YO1 7HH,2,0,0",
    "namesake,Ada|Okafor|1951-07-19|F|7 Mill Lane|York|YO1 7HH,2,2,0",
    "lodger,Chinwe|Whitfield|1951-07-19|F|12 Oak Street|Leeds|LS1 4AB,2,2,0",
    "mother,Chinwe|Okafor|1951-07-19|F|12 Oak Street|Leeds|LS1 4AB,2,2,2"
  })
  void countsOtherPersonsInABlockButNotErrors(
      String kind, String line, int personCount, int withCollision, int withRelative) {
    var collisionCounter = new CollisionCounter(LARGE_NETWORK, NameCounts.EMPTY);
    collisionCounter.addIdentity(parseIdentity("r1", BASE));
    collisionCounter.addIdentity(parseIdentity("r2", line));
    assertThat(collisionCounter.getPersonCount()).as(kind).isEqualTo(personCount);
    assertThat(collisionCounter.countPersonsWithCollision()).isEqualTo(withCollision);
    assertThat(collisionCounter.countPersonsWithRelative()).isEqualTo(withRelative);
  }
}
