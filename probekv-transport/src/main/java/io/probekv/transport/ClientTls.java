package io.probekv.transport;

import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;

/** Mutual TLS for the side that opens a connection. */
public final class ClientTls {
  private static final String PROTOCOL = "TLSv1.3";

  private ClientTls() {}

  /**
   * Reads the PEM files {@code ca.crt}, {@code tls.crt} and {@code tls.key} in {@code directory}.
   */
  public static JdkSslContext loadContext(Path directory) {
    return (JdkSslContext)
        createContext(directory, SslContextBuilder.forClient().sslProvider(SslProvider.JDK));
  }

  /** Like {@link #loadContext}, with BoringSSL. The files must have {@link CommonKeys}. */
  public static SslContext loadNativeContext(Path directory) {
    return createContext(
        directory,
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.OPENSSL)
            .applicationProtocolConfig(
                new ApplicationProtocolConfig(
                    ApplicationProtocolConfig.Protocol.ALPN,
                    ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                    ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                    CommonKeys.ALPN_NAME)));
  }

  private static SslContext createContext(Path directory, SslContextBuilder builder) {
    try {
      Path certificateFile = directory.resolve("tls.crt");
      Path keyFile = directory.resolve("tls.key");
      List<X509Certificate> chain = PemFiles.readCertificates(certificateFile);
      PrivateKey key = PemFiles.findPkcs8Key(keyFile, chain.get(0).getPublicKey().getAlgorithm());
      if (key != null) {
        builder.keyManager(key, chain);
      } else {
        // Netty reads further formats if Bouncy Castle is present, and otherwise names the error.
        builder.keyManager(PemFiles.openStream(certificateFile), PemFiles.openStream(keyFile));
      }
      return builder
          .protocols(PROTOCOL)
          .trustManager(PemFiles.openStream(directory.resolve("ca.crt")))
          .build();
    } catch (IOException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "cannot load the credentials in " + directory + ": " + e, e);
    }
  }

  /**
   * Returns a handler that verifies the server's certificate against the host of {@code address}.
   */
  static SslHandler createHandler(SSLContext context, InetSocketAddress address) {
    SSLEngine engine = context.createSSLEngine(address.getHostString(), address.getPort());
    engine.setUseClientMode(true);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setProtocols(new String[] {PROTOCOL});
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    return new TlsHandler(engine);
  }
}
