package org.ruvale.mpc.party;

import com.google.common.base.Throwables;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.stream.Stream;

/** Three parties in one process, for tests and benchmarks. */
public final class InMemoryNetwork {
  private record Message(MemorySegment bytes, int round) {}

  private static final class Pipe {
    final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
    final List<Integer> messageSizes = new ArrayList<>();
    final List<byte[]> unflushed = new ArrayList<>();
    MemorySegment unread = MemorySegment.NULL;
  }

  /** Indexed by 2 * sender + peer. */
  private final List<Pipe> pipes = Stream.generate(Pipe::new).limit(2 * Party.COUNT).toList();

  /** For each party, the longest chain of dependent messages that has reached it. */
  private final int[] rounds = new int[Party.COUNT];

  /** Runs {@code protocol} on three threads with fresh keys, and returns each party's result. */
  public <T> List<T> runParties(Function<Party, T> protocol) {
    try (ExecutorService executor = Executors.newFixedThreadPool(Party.COUNT)) {
      CompletionService<T> completions = new ExecutorCompletionService<>(executor);
      List<Future<T>> futures = new ArrayList<>();
      for (int index = 0; index < Party.COUNT; index++) {
        int partyIndex = index;
        Link link = createLink(partyIndex);
        futures.add(
            completions.submit(
                () -> protocol.apply(new Party(partyIndex, link, PairKeys.exchangeFresh(link)))));
      }
      try {
        for (int index = 0; index < Party.COUNT; index++) {
          completions.take().get();
        }
        return futures.stream().map(Future::resultNow).toList();
      } catch (ExecutionException exception) {
        Throwables.throwIfUnchecked(
            exception.getCause() == null ? exception : exception.getCause());
        throw new IllegalStateException(exception);
      } catch (InterruptedException exception) {
        Thread.currentThread().interrupt();
        throw new CancellationException("interrupted while waiting for the parties");
      } finally {
        executor.shutdownNow();
      }
    }
  }

  /** Returns the sizes of all messages from {@code sender} to {@code peer}, after a run. */
  public List<Integer> getMessageSizes(int sender, Peer peer) {
    return List.copyOf(getPipe(sender, peer).messageSizes);
  }

  public long getSentBytes(int sender) {
    return Arrays.stream(Peer.values())
        .flatMap(peer -> getMessageSizes(sender, peer).stream())
        .mapToLong(Integer::longValue)
        .sum();
  }

  /** Returns the rounds so far. During a run, only that party's thread may call it. */
  public int countRounds(int partyIndex) {
    return rounds[partyIndex];
  }

  public Link createLink(int partyIndex) {
    return new Link() {
      @Override
      public void send(Peer peer, MemorySegment bytes) {
        if (bytes.byteSize() > 0) {
          getPipe(partyIndex, peer).unflushed.add(bytes.toArray(ValueLayout.JAVA_BYTE));
        }
      }

      @Override
      public void flush() {
        for (Peer peer : Peer.values()) {
          Pipe pipe = getPipe(partyIndex, peer);
          if (!pipe.unflushed.isEmpty()) {
            pipe.messageSizes.add(pipe.unflushed.stream().mapToInt(bytes -> bytes.length).sum());
            for (byte[] bytes : pipe.unflushed) {
              pipe.messages.add(new Message(MemorySegment.ofArray(bytes), rounds[partyIndex] + 1));
            }
            pipe.unflushed.clear();
          }
        }
      }

      @Override
      public void receive(Peer peer, MemorySegment bytes) {
        Pipe pipe = getPipe(peer.getIndex(partyIndex), peer.getOpposite());
        for (long done = 0; done < bytes.byteSize(); ) {
          if (pipe.unread.byteSize() == 0) {
            Message message = takeMessage(pipe);
            pipe.unread = message.bytes();
            rounds[partyIndex] = Math.max(rounds[partyIndex], message.round());
          }
          long count = Math.min(bytes.byteSize() - done, pipe.unread.byteSize());
          MemorySegment.copy(pipe.unread, 0, bytes, done, count);
          pipe.unread = pipe.unread.asSlice(count);
          done += count;
        }
      }
    };
  }

  private Pipe getPipe(int sender, Peer peer) {
    return pipes.get(2 * sender + peer.ordinal());
  }

  private static Message takeMessage(Pipe pipe) {
    try {
      return pipe.messages.take();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted while waiting for a message");
    }
  }
}
