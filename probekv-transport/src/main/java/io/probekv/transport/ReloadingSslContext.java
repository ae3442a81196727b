package io.probekv.transport;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLContextSpi;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;

/**
 * A client's context that uses the current contents of its PEM files for each new connection. While
 * they cannot be loaded, it keeps the previous credentials. Thread-safe.
 */
public final class ReloadingSslContext extends SSLContext {
  /** Throws {@link IllegalArgumentException} unless {@code directory} has valid files now. */
  public ReloadingSslContext(Path directory) {
    this(new Delegate(directory));
  }

  private ReloadingSslContext(Delegate delegate) {
    super(delegate, delegate.getCurrent().getProvider(), delegate.getCurrent().getProtocol());
  }

  private static final class Delegate extends SSLContextSpi {
    private final Path directory;
    private List<String> contents = List.of();
    private SSLContext current;
    private boolean hasCommonKeys;

    Delegate(Path directory) {
      this.directory = directory;
      // The contents are read first, so that a change during the load causes another.
      contents = tryReadContents();
      current = loadContext();
    }

    synchronized SSLContext getCurrent() {
      List<String> latest = tryReadContents();
      if (!latest.equals(contents)) {
        contents = latest;
        try {
          current = loadContext();
        } catch (IllegalArgumentException incompleteFiles) {
          // The next change of a file causes another attempt.
        }
      }
      return current;
    }

    private SSLContext loadContext() {
      SSLContext loaded = ClientTls.loadContext(directory).context();
      try {
        hasCommonKeys = CommonKeys.areUsedBy(directory);
      } catch (IOException replacedFile) {
        hasCommonKeys = false;
      }
      return loaded;
    }

    private List<String> tryReadContents() {
      try {
        return PemFiles.readContents(directory);
      } catch (IOException unreadableFile) {
        return contents;
      }
    }

    @Override
    protected void engineInit(KeyManager[] keys, TrustManager[] trust, SecureRandom random) {
      throw new UnsupportedOperationException("the credentials are those in " + directory);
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
    protected synchronized SSLEngine engineCreateSSLEngine(String host, int port) {
      SSLEngine engine = getCurrent().createSSLEngine(host, port);
      if (hasCommonKeys) {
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
