package io.probekv.server.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.probekv.client.ClientOptions;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMParser;

/**
 * The contents of a server's {@code --tls-dir} at one time.
 *
 * @param expirySeconds the Unix time at which the server's or the authority's certificate expires
 */
record ServerCredentials(
    SslContext acceptContext, SslContext dialContext, UserFile users, long expirySeconds) {
  private static final List<String> FILE_NAMES =
      List.of("ca.crt", "tls.crt", "tls.key", UserFile.NAME);

  static ServerCredentials loadFrom(Path directory) throws IOException {
    Path certificateFile = directory.resolve("tls.crt");
    Path keyFile = directory.resolve("tls.key");
    Path authorityFile = directory.resolve("ca.crt");
    X509Certificate certificate = readCertificate(certificateFile);
    long expiryMs =
        Math.min(
            certificate.getNotAfter().toInstant().toEpochMilli(),
            readCertificate(authorityFile).getNotAfter().toInstant().toEpochMilli());
    requireMatchingKey(keyFile, certificate.getPublicKey());
    return new ServerCredentials(
        SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile())
            .trustManager(authorityFile.toFile())
            .clientAuth(ClientAuth.OPTIONAL)
            .protocols("TLSv1.3")
            .build(),
        Objects.requireNonNull(ClientOptions.DEFAULT.withCredentials(directory).sslContext()),
        UserFile.readFrom(directory.resolve(UserFile.NAME)),
        expiryMs / 1000);
  }

  /** Returns the contents of the files, to detect a change. A missing file is empty. */
  static List<String> readContents(Path directory) throws IOException {
    List<String> contents = new ArrayList<>();
    for (String name : FILE_NAMES) {
      Path file = directory.resolve(name);
      contents.add(Files.exists(file) ? Files.readString(file, StandardCharsets.ISO_8859_1) : "");
    }
    return contents;
  }

  private static X509Certificate readCertificate(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
    } catch (CertificateException e) {
      throw new IOException(file + " is not a PEM certificate", e);
    }
  }

  /** TLS would accept a new certificate beside the old key, and then fail every handshake. */
  private static void requireMatchingKey(Path keyFile, PublicKey publicKey) throws IOException {
    String algorithm = publicKey.getAlgorithm();
    try (Reader input = Files.newBufferedReader(keyFile, StandardCharsets.ISO_8859_1);
        PEMParser parser = new PEMParser(input)) {
      if (parser.readObject() instanceof PrivateKeyInfo key) {
        Signature signature =
            Signature.getInstance(
                switch (algorithm) {
                  case "EC" -> "SHA256withECDSA";
                  case "RSA" -> "SHA256withRSA";
                  default -> algorithm;
                });
        signature.initSign(
            KeyFactory.getInstance(algorithm)
                .generatePrivate(new PKCS8EncodedKeySpec(key.getEncoded())));
        byte[] proof = signature.sign();
        signature.initVerify(publicKey);
        if (!signature.verify(proof)) {
          throw new IOException(keyFile + " is not the key of tls.crt");
        }
      }
    } catch (GeneralSecurityException e) {
      throw new IOException(keyFile + " is not the key of tls.crt: " + e.getMessage(), e);
    }
  }
}
