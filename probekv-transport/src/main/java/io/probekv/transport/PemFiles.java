package io.probekv.transport;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads PEM files without the byte order marks and spaces that editors add and parsers refuse. */
public final class PemFiles {
  private static final Pattern PKCS8_KEY =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END");

  private PemFiles() {}

  public static String readText(Path file) throws IOException {
    String text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    if (!text.contains("-----BEGIN")) {
      throw new IOException(
          file + " is not a PEM file in ASCII or UTF-8: it has no -----BEGIN line");
    }
    return text.replaceAll("[\\uFEFF\\h]", " ")
        .lines()
        .map(String::strip)
        .collect(Collectors.joining("\n", "", "\n"));
  }

  /**
   * Returns the contents of the credential files in {@code directory}, to detect a change. A
   * missing file is empty.
   */
  public static List<String> readContents(Path directory) throws IOException {
    List<String> contents = new ArrayList<>();
    for (String name : List.of("ca.crt", "tls.crt", "tls.key")) {
      Path file = directory.resolve(name);
      contents.add(Files.exists(file) ? Files.readString(file, StandardCharsets.ISO_8859_1) : "");
    }
    return contents;
  }

  public static InputStream openStream(Path file) throws IOException {
    return new ByteArrayInputStream(readText(file).getBytes(StandardCharsets.UTF_8));
  }

  /** Returns null unless {@code file} has a PKCS #8 key of {@code algorithm}. */
  static @Nullable PrivateKey findPkcs8Key(Path file, String algorithm) throws IOException {
    Matcher block = PKCS8_KEY.matcher(readText(file));
    try {
      return block.find()
          ? KeyFactory.getInstance(algorithm)
              .generatePrivate(
                  new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(block.group(1))))
          : null;
    } catch (GeneralSecurityException e) {
      return null;
    }
  }

  public static List<X509Certificate> readCertificates(Path file) throws IOException {
    try (InputStream input = openStream(file)) {
      List<X509Certificate> certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (certificates.isEmpty()) {
        throw new IOException(file + " contains no certificate");
      }
      return certificates;
    } catch (CertificateException e) {
      throw new IOException(file + " is not a PEM certificate", e);
    }
  }
}
