package org.ruvale.site;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.util.List;
import org.ruvale.config.ConfigException;
import org.ruvale.config.LinkageSettings;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.encoding.EncodingSettings;
import org.ruvale.encoding.IdentifierKind;
import org.ruvale.encoding.NameTable;
import org.ruvale.node.NodeContext;
import org.ruvale.site.linkage.EncodingSource;
import org.ruvale.site.linkage.LinkageKeys;
import org.ruvale.site.linkage.NameCountStore;

/** Creates a replica's keys and encoder from the description's linkage settings. */
final class LinkageSetup {
  private final NodeContext context;
  private final String site;
  private final List<String> extraIdentifiers;
  private final EncodingSettings encodingSettings;

  LinkageSetup(NodeContext context) {
    this.context = context;
    site = context.self().organization();
    LinkageSettings linkage = context.network().linkage();
    extraIdentifiers = linkage.extraIdentifiers();
    encodingSettings = createEncodingSettings(linkage);
  }

  LinkageKeys createKeys(ControlClient control) {
    return new LinkageKeys(
        site,
        encodingSettings.computeEncoderId(extraIdentifiers),
        context.keys(),
        context::network,
        control);
  }

  EncodingSource createEncodingSource(
      LinkageKeys keys, SiteSecrets secrets, SiteStorage storage, int threadCount) {
    return new EncodingSource(
        new EncodingSource.Parameters(
            site, secrets, encodingSettings, extraIdentifiers, threadCount),
        keys,
        storage.log,
        storage.recordIndex,
        new NameCountStore(
            SiteStorage.openFileStore(context.dataDirectory().resolve("name-counts"))));
  }

  private EncodingSettings createEncodingSettings(LinkageSettings linkage) {
    return new EncodingSettings(
        linkage.expectedPeople(),
        linkage.extraIdentifiers().stream()
            .map(name ->
                linkage.householdIdentifiers().contains(name)
                    ? IdentifierKind.HOUSEHOLD
                    : IdentifierKind.PERSONAL)
            .toList(),
        readNameTable(linkage));
  }

  private NameTable readNameTable(LinkageSettings linkage) {
    if (linkage.nameTable() == null) {
      return NameTable.getBuiltIn();
    }
    try (Reader reader = Files.newBufferedReader(context.resolveNetworkPath(linkage.nameTable()))) {
      return NameTable.parse(reader);
    } catch (IOException e) {
      throw new ConfigException("cannot read linkage.name_table " + linkage.nameTable(), e);
    }
  }
}
