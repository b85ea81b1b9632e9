package org.ruvale.node;

import com.google.common.io.ByteStreams;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Handles the unread body of a refused request. */
public final class RequestBodies {
  private RequestBodies() {}

  /**
   * Defers the response until the rest of the body is discarded, because many clients read no
   * response while they send. A stalled sender holds no thread of the server's pool.
   */
  public static void discardBody(Context request) {
    if (request.req().getContentLengthLong() > 0 || request.header("Transfer-Encoding") != null) {
      request.future(
          () -> CompletableFuture.runAsync(() -> exhaustBody(request), Thread::startVirtualThread));
    }
  }

  private static void exhaustBody(Context request) {
    try {
      ByteStreams.exhaust(request.req().getInputStream());
    } catch (IOException e) {
      request.header("Connection", "close");
    }
  }
}
