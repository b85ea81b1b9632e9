package org.ruvale.cluster;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.ruvale.controlclient.Budget;
import org.ruvale.controlclient.ProjectClient;
import org.ruvale.file.AtomicFiles;
import org.ruvale.wire.ControlBudget;
import org.ruvale.wire.ControlProject;
import org.ruvale.wire.ControlProjectCopy;
import org.ruvale.wire.ControlRequest;
import org.ruvale.wire.ControlToken;
import org.ruvale.wire.LedgerJournalEntry;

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

  /** Sends them to a control that collects reports and has recovered its projects. */
  void repeatLostRestrictions() throws IOException {
    if (Files.notExists(directory)) {
      return;
    }
    List<String> names = projects.listProjects().stream().map(ControlProject::getName).toList();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + FILE_SUFFIX)) {
      for (Path file : files) {
        ControlProject stored = readProject(file);
        if (names.contains(stored.getName())) {
          var entry = LedgerJournalEntry.newBuilder().setProject(describeRestrictions(stored));
          projects.control().executeRequest(ControlRequest.newBuilder().setRecoverQuery(entry));
        }
      }
    }
  }

  /** Control merges the copy like a journal's. It grants nothing that it does not also spend. */
  private static ControlProjectCopy describeRestrictions(ControlProject project) {
    ControlBudget exhausted =
        project.getSpent().equals(project.getTotal())
            ? project.getTotal()
            : Budget.ZERO.toMessage();
    return ControlProjectCopy.newBuilder()
        .setName(project.getName())
        .setTotal(exhausted)
        .setExhaustedTotal(exhausted)
        .setForfeited(Budget.ZERO.toMessage())
        .addAllRevokedTokens(
            project.getTokensList().stream()
                .filter(ControlToken::getRevoked)
                .map(token -> token.toBuilder().clearMember().build())
                .toList())
        .build();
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
