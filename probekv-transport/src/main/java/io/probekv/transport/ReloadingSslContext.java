package io.probekv.transport;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.function.Supplier;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLContextSpi;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;

/** A client's context that uses the current credentials for each new connection. Thread-safe. */
public final class ReloadingSslContext extends SSLContext {
  /**
   * Follows the PEM files in {@code directory}, and keeps the previous credentials while they
   * cannot be loaded. Throws {@link IllegalArgumentException} unless they are valid now.
   */
  public ReloadingSslContext(Path directory) {
    this(ClientCredentials.followFiles(directory, ClientCredentials::loadFrom));
  }

  public ReloadingSslContext(Supplier<ClientCredentials> getCredentials) {
    this(new Delegate(getCredentials));
  }

  private ReloadingSslContext(Delegate delegate) {
    super(delegate, delegate.getCurrent().getProvider(), delegate.getCurrent().getProtocol());
  }

  private static final class Delegate extends SSLContextSpi {
    private final Supplier<ClientCredentials> getCredentials;

    Delegate(Supplier<ClientCredentials> getCredentials) {
      this.getCredentials = getCredentials;
    }

    SSLContext getCurrent() {
      return getCredentials.get().context();
    }

    @Override
    protected void engineInit(KeyManager[] keys, TrustManager[] trust, SecureRandom random) {
      throw new UnsupportedOperationException("the context has its credentials already");
    }

    @Override
    protected SSLSocketFactory engineGetSocketFactory() {
      return getCurrent().getSocketFactory();
    }

    @Override
    protected SSLServerSocketFactory engineGetServerSocketFactory() {
      return getCurrent().getServerSocketFactory();
    }

    @Override
    protected SSLEngine engineCreateSSLEngine() {
      return getCurrent().createSSLEngine();
    }

    @Override
    protected SSLEngine engineCreateSSLEngine(String host, int port) {
      ClientCredentials credentials = getCredentials.get();
      SSLEngine engine = credentials.context().createSSLEngine(host, port);
      if (credentials.hasCommonKeys()) {
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setApplicationProtocols(new String[] {CommonKeys.ALPN_NAME});
        engine.setSSLParameters(parameters);
      }
      return engine;
    }

    @Override
    protected SSLSessionContext engineGetServerSessionContext() {
      return getCurrent().getServerSessionContext();
    }

    @Override
    protected SSLSessionContext engineGetClientSessionContext() {
      return getCurrent().getClientSessionContext();
    }

    @Override
    protected SSLParameters engineGetDefaultSSLParameters() {
      return getCurrent().getDefaultSSLParameters();
    }

    @Override
    protected SSLParameters engineGetSupportedSSLParameters() {
      return getCurrent().getSupportedSSLParameters();
    }
  }
}
