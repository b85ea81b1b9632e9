package org.ruvale.shuffler.mix;

import java.io.IOException;

/** No replica of a site served the requested rows. */
public final class SiteUnavailableException extends IOException {
  private static final long serialVersionUID = 1;

  private final String site;

  public SiteUnavailableException(String site, String cause) {
    super("No replica of site " + site + " served its encodings: " + cause);
    this.site = site;
  }

  public String getSite() {
    return site;
  }
}
