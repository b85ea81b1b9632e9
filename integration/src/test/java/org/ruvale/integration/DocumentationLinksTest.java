package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Checks that the references between the manual, the journal and the source resolve. */
class DocumentationLinksTest {
  private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();
  private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^ *```.*?^ *```");
  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^):\\s]+)\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");
  private static final Pattern TEST_NAME = Pattern.compile("`([A-Z]\\w*Test(?:\\.\\w+)?)`");
  private static final Pattern PAGE_PATH = Pattern.compile("\\b((?:docs|journal)/[\\w/-]+\\.md)");

  @Test
  void relativeLinksAndAnchorsResolve() throws IOException {
    var brokenLinks = new ArrayList<String>();
    int linkCount = 0;
    for (Path page : listFiles(ROOT, ".*\\.md")) {
      for (String link : findAll(RELATIVE_LINK, readProse(page))) {
        linkCount++;
        String[] parts = link.split("#", 2);
        Path target = parts[0].isEmpty() ? page : page.resolveSibling(parts[0]);
        if (!Files.exists(target)
            || (parts.length == 2 && !listAnchors(target).contains(parts[1]))) {
          brokenLinks.add(ROOT.relativize(page) + ": " + link);
        }
      }
    }
    assertThat(linkCount).isPositive();
    assertThat(brokenLinks).isEmpty();
  }

  @Test
  void pagesThatAreNamedByPathExist() throws IOException {
    var missingPages = new ArrayList<String>();
    int pathCount = 0;
    // The scripts have no file extension.
    String textFiles = "[^.]*|.*\\.(java|js|md|options|proto|py|R|sh|txt|xml|yaml|yml)";
    for (Path file : listFiles(ROOT, textFiles)) {
      for (String path : findAll(PAGE_PATH, Files.readString(file, StandardCharsets.ISO_8859_1))) {
        pathCount++;
        if (!Files.exists(ROOT.resolve(path))) {
          missingPages.add(ROOT.relativize(file) + ": " + path);
        }
      }
    }
    assertThat(pathCount).isPositive();
    assertThat(missingPages).isEmpty();
  }

  @Test
  void journalIndexListsEveryDecisionAndBugArea() throws IOException {
    Path journal = ROOT.resolve("journal");
    var expectedLinks = new ArrayList<String>();
    for (Path entry : listFiles(journal, "(?!README).*\\.md")) {
      Path path = journal.relativize(entry);
      expectedLinks.add((path.startsWith("bugs") ? path.getParent() : path).toString());
    }
    assertThat(expectedLinks)
        .isSubsetOf(findAll(RELATIVE_LINK, readProse(journal.resolve("README.md"))));
  }

  @Test
  void testsThatTheManualNamesExist() throws IOException {
    var sourcesByClass = new HashMap<String, String>();
    for (Path file : listFiles(ROOT, ".*Test\\.java")) {
      // Two modules can have a class of one name.
      sourcesByClass.merge(
          file.getFileName().toString().replace(".java", ""),
          Files.readString(file),
          String::concat);
    }
    var missingTests = new ArrayList<String>();
    for (Path page : listFiles(ROOT.resolve("docs"), ".*\\.md")) {
      for (String name : findAll(TEST_NAME, readProse(page))) {
        String[] parts = name.split("\\.", 2);
        String source = sourcesByClass.get(parts[0]);
        if (source == null || (parts.length == 2 && !source.contains(" " + parts[1] + "("))) {
          missingTests.add(ROOT.relativize(page) + ": " + name);
        }
      }
    }
    assertThat(missingTests).isEmpty();
  }

  /** Lists the files below {@code directory}, except for hidden directories and build output. */
  private static List<Path> listFiles(Path directory, String namePattern) throws IOException {
    var files = new ArrayList<Path>();
    Files.walkFileTree(
        directory,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes) {
            // The README's commands write `cluster` and `data` into the root.
            boolean isSkipped =
                ROOT.relativize(path).toString().matches("(.*/)?(\\..*|target)|cluster|data");
            return isSkipped ? FileVisitResult.SKIP_SUBTREE : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path path, BasicFileAttributes attributes) {
            if (attributes.isRegularFile() && path.getFileName().toString().matches(namePattern)) {
              files.add(path);
            }
            return FileVisitResult.CONTINUE;
          }
        });
    return files;
  }

  private static List<String> listAnchors(Path page) throws IOException {
    return findAll(HEADING, readProse(page)).stream()
        .map(text -> text.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private static String readProse(Path page) throws IOException {
    return CODE_BLOCK.matcher(Files.readString(page)).replaceAll("");
  }

  private static List<String> findAll(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(match -> match.group(1)).toList();
  }
}
