package org.ruvale.synthetic;

import static org.ruvale.synthetic.Randomness.pickElement;

import java.util.List;
import java.util.random.RandomGenerator;

/** Composes rare names from stems and endings, so that they collide in spelling and in sound. */
final class NameComposer {
  private final List<List<List<String>>> traditions;
  private final WeightedSampler traditionSampler;

  NameComposer(String resourceName) {
    List<List<String>> lines =
        ResourceLines.readLines(resourceName).stream().map(ResourceLines::splitFields).toList();
    traditions =
        lines.stream()
            .map(fields -> fields.stream().skip(1).map(ResourceLines::splitWords).toList())
            .toList();
    traditionSampler =
        new WeightedSampler(
            lines.stream().mapToDouble(fields -> Double.parseDouble(fields.getFirst())).toArray());
  }

  String composeName(RandomGenerator random) {
    StringBuilder name = new StringBuilder();
    for (List<String> parts : traditions.get(traditionSampler.sampleIndex(random))) {
      String part = pickElement(random, parts);
      if (!part.equals("-")) {
        name.append(part);
      }
    }
    return name.toString();
  }
}
