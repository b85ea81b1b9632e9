package org.ruvale.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.ruvale.readers.CodeCell;
import org.ruvale.readers.ScratchDirectory;
import org.ruvale.readers.omop.ConceptSet;
import org.ruvale.readers.omop.ConceptSetExpander;
import org.ruvale.readers.omop.ConceptSetExpander.Member;
import org.ruvale.readers.table.DirectoryTables;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Build code lists for queries.")
final class CodeListCommand {
  private static final int CODES_PER_LINE = 8;

  @Command(
      name = "expand",
      description = "Print an ATLAS concept set as the code_lists of a query, for has_exact_code.")
  void expandConceptSet(
      @Option(
              names = "--vocabulary",
              required = true,
              paramLabel = "DIRECTORY",
              description = "Has the tables concept, concept_ancestor and concept_relationship.")
          Path vocabulary,
      @Option(
              names = "--name",
              paramLabel = "NAME",
              description = "The list's name. Default: that of the concept set, or of the file.")
          @Nullable String name,
      @Option(
              names = "--codes",
              paramLabel = "VOCABULARY_ID",
              description = "List the codes of the members in this vocabulary, such as RxNorm.")
          @Nullable String codeVocabulary,
      @Mixin OutputOption output,
      @Parameters(
              paramLabel = "FILE",
              description = "The JSON of a concept set or a cohort; - is standard input.")
          Path file)
      throws IOException {
    List<ConceptSet> sets;
    try (InputStream input = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
      sets = ConceptSet.parseSets(TextInput.readText(input));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
    checkArgument(name == null || sets.size() == 1, "--name takes a file with one concept set");
    List<SortedMap<Long, Member>> expansions;
    try (var scratch = new ScratchDirectory()) {
      expansions =
          ConceptSetExpander.expandSets(
              sets, new DirectoryTables(vocabulary, "UTF-8", scratch.getPath()));
    }
    Map<String, List<String>> lists = new LinkedHashMap<>();
    for (int index = 0; index < sets.size(); index++) {
      String title = name == null ? sets.get(index).name() : name;
      String listName =
          formatName(title.isBlank() ? MoreFiles.getNameWithoutExtension(file) : title);
      List<String> codes = listCodes(expansions.get(index), codeVocabulary);
      checkArgument(
          !codes.isEmpty(),
          "the concept set %s has no member%s",
          listName,
          codeVocabulary == null ? "" : " in " + codeVocabulary);
      checkArgument(lists.put(listName, codes) == null, "two concept sets are named %s", listName);
      System.err.println(listName + ": " + codes.size() + " codes");
    }
    if (output.json) {
      output.printDocument(Map.of("code_lists", lists));
    } else {
      System.out.println("code_lists:");
      lists.forEach(CodeListCommand::printList);
    }
  }

  /** Omits the codes that no site can store, such as ICD's blocks with spaces. */
  private static List<String> listCodes(
      SortedMap<Long, Member> members, @Nullable String codeVocabulary) {
    return codeVocabulary == null
        ? members.keySet().stream().map(String::valueOf).toList()
        : members.values().stream()
            .filter(member -> member.vocabulary().equalsIgnoreCase(codeVocabulary))
            .map(Member::code)
            .filter(CodeCell::isCode)
            .distinct()
            .sorted()
            .toList();
  }

  /** Returns a name that an expression can have without quotes. */
  private static String formatName(String title) {
    String name =
        CharMatcher.is('_').trimFrom(Ascii.toLowerCase(title).replaceAll("[^a-z0-9]+", "_"));
    return name.isEmpty() ? "concept_set" : name.matches("\\d.*") ? "set_" + name : name;
  }

  private static void printList(String name, List<String> codes) {
    System.out.println("  " + name + ": [");
    for (List<String> line : Iterables.partition(codes, CODES_PER_LINE)) {
      System.out.println(line.stream().collect(joining("', '", "    '", "',")));
    }
    System.out.println("    ]");
  }
}
