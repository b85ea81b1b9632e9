package org.ruvale.control.raft;

import com.google.common.reflect.Reflection;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;

/**
 * Makes Ratis's election change the term and the role under the lock of the server, as votes and
 * appends do. Ratis 3.3 locks a private adapter instead (RATIS-2761), and has no interface for
 * replacing it. See journal/bugs/control/election-races-with-a-vote.md.
 */
final class ElectionLock {
  private static final Field ROLE = findField("RaftServerImpl", "role");
  private static final Field ELECTION = findField("RoleInfo", "leaderElection");
  private static final Field ADAPTER = findField("LeaderElection", "server");
  private static final Set<String> LOCKED_METHODS =
      Set.of("initElection", "rejected", "changeToLeader");

  private final RaftServer.Division division;
  private final Object election;
  private final Object adapter;

  private ElectionLock(RaftServer.Division division, Object election, Object adapter) {
    this.division = division;
    this.election = election;
    this.adapter = adapter;
  }

  /**
   * Locks the running election, if there is one. Call it before each request for a pre-vote is
   * sent: an election changes nothing until one of them has returned.
   */
  static void lockElection(RaftServer.Division division) throws IllegalAccessException {
    synchronized (division) {
      Object election = findElection(division);
      if (election != null && !Proxy.isProxyClass(ADAPTER.get(election).getClass())) {
        ElectionLock lock = new ElectionLock(division, election, ADAPTER.get(election));
        ADAPTER.set(
            election,
            Reflection.newProxy(
                ADAPTER.getType(), (_, method, arguments) -> lock.callAdapter(method, arguments)));
      }
    }
  }

  private Object callAdapter(Method method, Object @Nullable [] arguments) throws Throwable {
    method.setAccessible(true);
    if (!LOCKED_METHODS.contains(method.getName())) {
      return RaftMessageFilter.invokeMethod(adapter, method, arguments);
    }
    synchronized (division) {
      // A vote or an append has ended the election since its thread last checked that.
      if (!election.equals(findElection(division))) {
        throw new CancellationException("The election has ended");
      }
      return RaftMessageFilter.invokeMethod(adapter, method, arguments);
    }
  }

  private static @Nullable Object findElection(RaftServer.Division division)
      throws IllegalAccessException {
    return ((AtomicReference<?>) ELECTION.get(ROLE.get(division))).get();
  }

  private static Field findField(String className, String fieldName) {
    try {
      Field field =
          Class.forName("org.apache.ratis.server.impl." + className).getDeclaredField(fieldName);
      field.setAccessible(true);
      return field;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("This Ratis has no field " + className + "." + fieldName, e);
    }
  }
}
