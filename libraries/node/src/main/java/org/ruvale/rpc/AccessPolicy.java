package org.ruvale.rpc;

import io.grpc.MethodDescriptor;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.ruvale.config.Role;
import org.ruvale.security.Principal;

/** Who may call each method of a gRPC service. A method without a rule is refused. */
public final class AccessPolicy {
  private final Map<String, Predicate<Principal>> rules = new HashMap<>();

  public AccessPolicy allow(MethodDescriptor<?, ?> method, Role... roles) {
    Set<Role> allowedRoles = Set.of(roles);
    return allowIf(method, caller -> allowedRoles.contains(caller.role()));
  }

  /** Allows the nodes with the role and organization of {@code self}, such as a site's replicas. */
  public AccessPolicy allowPeers(MethodDescriptor<?, ?> method, Principal self) {
    return allowIf(
        method,
        caller ->
            caller.role() == self.role() && caller.organization().equals(self.organization()));
  }

  /** Adds a rule; a call needs to match only one of its method's rules. */
  public AccessPolicy allowIf(MethodDescriptor<?, ?> method, Predicate<Principal> rule) {
    rules.merge(method.getFullMethodName(), rule, Predicate::or);
    return this;
  }

  boolean isAllowed(MethodDescriptor<?, ?> method, Principal caller) {
    return rules.getOrDefault(method.getFullMethodName(), _ -> false).test(caller);
  }
}
