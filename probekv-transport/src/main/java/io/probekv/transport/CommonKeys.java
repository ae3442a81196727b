package io.probekv.transport;

import java.io.IOException;
import java.nio.file.Path;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.util.stream.Stream;

/**
 * RSA, P-256 and P-384 keys, whose signatures BoringSSL verifies. It takes a fraction of the JDK's
 * CPU time, but a server selects one of the two before it sees the client's certificate. So a
 * client with such keys says so in its first message.
 */
public final class CommonKeys {
  /** The ALPN protocol that such a client offers. No server selects it. */
  public static final String ALPN_NAME = "probekv-common-keys";

  private CommonKeys() {}

  /** Returns whether all keys in {@code tls.crt} and {@code ca.crt} of a directory are common. */
  public static boolean areUsedBy(Path directory) throws IOException {
    return Stream.concat(
            PemFiles.readCertificates(directory.resolve("tls.crt")).stream(),
            PemFiles.readCertificates(directory.resolve("ca.crt")).stream())
        .map(X509Certificate::getPublicKey)
        .allMatch(CommonKeys::isCommon);
  }

  private static boolean isCommon(PublicKey key) {
    return key instanceof ECPublicKey curve
        ? curve.getParams().getOrder().bitLength() <= 384
        : key.getAlgorithm().equals("RSA");
  }
}
