package org.ruvale.rpc;

import static java.util.Objects.requireNonNull;

import io.grpc.ForwardingServerCall;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.ruvale.security.TlsIdentity;

/** A call that ends at the first response after its caller was revoked or removed. */
final class MemberServerCall<RequestT, ResponseT>
    extends ForwardingServerCall.SimpleForwardingServerCall<RequestT, ResponseT> {
  private final TlsIdentity identity;
  private volatile boolean refused;

  MemberServerCall(ServerCall<RequestT, ResponseT> call, TlsIdentity identity) {
    super(call);
    this.identity = identity;
  }

  @Override
  public void sendMessage(ResponseT message) {
    if (refused) {
      return;
    }
    try {
      identity.authenticatePeer(
          requireNonNull(getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION)));
      super.sendMessage(message);
    } catch (SSLPeerUnverifiedException e) {
      close(Status.UNAUTHENTICATED.withDescription(e.getMessage()), new Metadata());
      refused = true;
    }
  }

  @Override
  public void close(Status status, Metadata trailers) {
    if (!refused) {
      super.close(status, trailers);
    }
  }

  /** Makes a handler that streams without end stop, as it does when the caller cancels. */
  @Override
  public boolean isCancelled() {
    return refused || super.isCancelled();
  }
}
