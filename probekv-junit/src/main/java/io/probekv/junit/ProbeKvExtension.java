package io.probekv.junit;

import io.probekv.client.ProbeKvClient;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/**
 * Resolves parameters of the types {@link ProbeKvClient} and {@link TestStore} with a real, empty
 * store. It needs JUnit 5.13 or later.
 *
 * <p>A test shares its store with its constructor and its {@code BeforeEach} and {@code AfterEach}
 * methods. A {@code BeforeAll} method gets another one, which lasts until its class has finished.
 */
public final class ProbeKvExtension implements ParameterResolver {
  private static final ExtensionContext.Namespace NAMESPACE =
      ExtensionContext.Namespace.create(ProbeKvExtension.class);

  /** JUnit closes it at the end of its context. */
  private record Lease(StoreFactory factory, TestStore store) implements AutoCloseable {
    @Override
    public void close() {
      factory.deleteStore(store);
    }
  }

  @Override
  public ExtensionContextScope getTestInstantiationExtensionContextScope(ExtensionContext root) {
    return ExtensionContextScope.TEST_METHOD;
  }

  @Override
  public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
    Class<?> type = parameter.getParameter().getType();
    return type == TestStore.class || type == ProbeKvClient.class;
  }

  @Override
  public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
    StoreFactory factory =
        context
            .getRoot()
            .getStore(NAMESPACE)
            .getOrComputeIfAbsent(
                StoreFactory.class, key -> new StoreFactory(), StoreFactory.class);
    // A context inherits its parent's values, so the key must differ from the parent's.
    TestStore store =
        context
            .getStore(NAMESPACE)
            .getOrComputeIfAbsent(
                context.getUniqueId(), key -> new Lease(factory, factory.takeStore()), Lease.class)
            .store();
    return parameter.getParameter().getType() == TestStore.class ? store : store.getClient();
  }
}
