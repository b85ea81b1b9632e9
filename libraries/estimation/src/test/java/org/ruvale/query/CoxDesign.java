package org.ruvale.query;

import java.util.List;
import org.ruvale.query.SurvivalDesign.Person;

/** A population and the bins of a Cox model for it. */
interface CoxDesign {
  int seed();

  List<Long> listEdges();

  List<Person> createPersons();
}
