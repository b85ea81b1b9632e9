package org.ruvale.cluster;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.ruvale.protocol.control.Budget;
import org.ruvale.protocol.control.ProjectClient;
import org.ruvale.protocol.file.AtomicFiles;
import org.ruvale.protocol.wire.ControlProject;
import org.ruvale.protocol.wire.ControlToken;

/**
 * Revocations and exhaustions, with a copy in the administrator's profile. Workers and gateways
 * journal them too, but during an incident all of those may be stopped.
 *
 * @param directory has the project's state after each such command
 */
public record ProjectRestrictions(Path directory, ProjectClient projects) {
  private static final String FILE_SUFFIX = ".v1";

  public void revokeTokens(String project, String idOrMember) throws IOException {
    storeProject(projects.revokeTokens(project, idOrMember));
  }

  public ControlProject exhaustBudget(String project) throws IOException {
    return storeProject(projects.exhaustBudget(project));
  }

  /** Repeats those that a restored control lacks. It must have recovered its grants. */
  void repeatLostRestrictions() throws IOException {
    if (Files.notExists(directory)) {
      return;
    }
    List<ControlProject> restoredProjects = projects.listProjects();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + FILE_SUFFIX)) {
      for (Path file : files) {
        ControlProject stored = readProject(file);
        restoredProjects.stream()
            .filter(restored ->
                restored.getName().equals(stored.getName())
                    && restored.getCreatedAtMillis() == stored.getCreatedAtMillis())
            .forEach(restored -> repeatRestrictions(stored, restored));
      }
    }
  }

  private void repeatRestrictions(ControlProject stored, ControlProject restored) {
    for (ControlToken token : restored.getTokensList()) {
      if (!token.getRevoked()
          && stored.getTokensList().contains(token.toBuilder().setRevoked(true).build())) {
        projects.revokeTokens(restored.getName(), token.getId());
      }
    }
    // A larger total is a later grant, and a history with that grant has the exhaustion too.
    if (stored.getSpent().equals(stored.getTotal())
        && !Budget.fromMessage(restored.getTotal()).exceeds(Budget.fromMessage(stored.getTotal()))
        && !restored.getSpent().equals(restored.getTotal())) {
      projects.exhaustBudget(restored.getName());
    }
  }

  private ControlProject storeProject(ControlProject project) throws IOException {
    byte[] content = project.toByteArray();
    try {
      AtomicFiles.write(Files.createDirectories(directory).resolve(formatName(content)), content);
    } catch (IOException e) {
      throw new IOException("the command has taken effect, but its copy is not stored: " + e, e);
    }
    return project;
  }

  private static ControlProject readProject(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    if (!file.endsWith(formatName(content))) {
      throw new IOException(
          file
              + " is corrupt; delete it, and repeat the recent `project revoke` and `project exhaust` commands");
    }
    return ControlProject.parseFrom(content);
  }

  private static String formatName(byte[] content) {
    return Hashing.sha256().hashBytes(content) + FILE_SUFFIX;
  }
}
