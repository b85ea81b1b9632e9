package org.ruvale.rpc;

import static java.util.Objects.requireNonNullElse;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import org.ruvale.version.Versions;

/**
 * Fails each call between nodes with different protocol versions, on the side of the newer one, so
 * that an unfinished upgrade causes refusals and never a misread message.
 */
final class ProtocolVersionCheck implements ClientInterceptor, ServerInterceptor {
  private static final Metadata.Key<String> KEY =
      Metadata.Key.of("ruvale-protocol", Metadata.ASCII_STRING_MARSHALLER);

  @Override
  public <RequestT, ResponseT> ServerCall.Listener<RequestT> interceptCall(
      ServerCall<RequestT, ResponseT> call,
      Metadata headers,
      ServerCallHandler<RequestT, ResponseT> next) {
    Status status = checkVersion(headers, "caller");
    if (!status.isOk()) {
      call.close(status, new Metadata());
      return new ServerCall.Listener<>() {};
    }
    return next.startCall(
        new SimpleForwardingServerCall<>(call) {
          @Override
          public void sendHeaders(Metadata responseHeaders) {
            responseHeaders.put(KEY, Versions.PROTOCOL);
            super.sendHeaders(responseHeaders);
          }
        },
        headers);
  }

  @Override
  public <RequestT, ResponseT> ClientCall<RequestT, ResponseT> interceptCall(
      MethodDescriptor<RequestT, ResponseT> method, CallOptions options, Channel next) {
    return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
      @Override
      public void start(Listener<ResponseT> listener, Metadata headers) {
        headers.put(KEY, Versions.PROTOCOL);
        super.start(new ResponseCheck<>(listener, this), headers);
      }
    };
  }

  private static Status checkVersion(Metadata headers, String peer) {
    String version = requireNonNullElse(headers.get(KEY), "1");
    return version.equals(Versions.PROTOCOL)
        ? Status.OK
        : Status.UNAVAILABLE.withDescription(
            "The %s has protocol version %s, expected %s; see docs/guides/upgrading.md"
                .formatted(peer, version, Versions.PROTOCOL));
  }

  private static final class ResponseCheck<T> extends SimpleForwardingClientCallListener<T> {
    private final ClientCall<?, ?> call;
    private Status versionStatus = Status.OK;

    ResponseCheck(ClientCall.Listener<T> listener, ClientCall<?, ?> call) {
      super(listener);
      this.call = call;
    }

    @Override
    public void onHeaders(Metadata headers) {
      versionStatus = checkVersion(headers, "server");
      if (versionStatus.isOk()) {
        super.onHeaders(headers);
      } else {
        call.cancel(versionStatus.getDescription(), null);
      }
    }

    @Override
    public void onMessage(T message) {
      if (versionStatus.isOk()) {
        super.onMessage(message);
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      super.onClose(versionStatus.isOk() ? status : versionStatus, trailers);
    }
  }
}
