package io.probekv.server.security;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.bc.BcX509ExtensionUtils;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** Issues P-256 certificates. */
final class CertificateAuthority {
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(3650);
  private static final Duration CERTIFICATE_VALIDITY = Duration.ofDays(730);

  /** A certificate and its PKCS #8 private key, both in PEM. */
  record Credential(String certificate, String privateKey) {}

  private final X509CertificateHolder certificate;
  private final PrivateKey privateKey;

  CertificateAuthority(Credential credential) throws IOException {
    certificate = parsePem(credential.certificate(), X509CertificateHolder.class);
    privateKey =
        new JcaPEMKeyConverter()
            .getPrivateKey(parsePem(credential.privateKey(), PrivateKeyInfo.class));
  }

  static Credential createAuthority() throws IOException {
    KeyPair keys = generateKeys();
    X500Name name = new X500Name("O=probekv,CN=probekv authority");
    X509v3CertificateBuilder builder =
        createBuilder(name, name, keys, AUTHORITY_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    return signCertificate(builder, keys.getPrivate(), keys);
  }

  static GeneralNames parseHosts(List<String> hosts) {
    return new GeneralNames(
        hosts.stream()
            .map(String::strip)
            .map(CertificateAuthority::parseHost)
            .toArray(GeneralName[]::new));
  }

  Credential issueServer(GeneralNames hosts) throws IOException {
    return issueServer(hosts, CERTIFICATE_VALIDITY);
  }

  Credential issueServer(GeneralNames hosts, Duration validity) throws IOException {
    KeyPair keys = generateKeys();
    return signCertificate(
        createLeafBuilder(
                "OU=server,CN=probekv server",
                keys,
                validity,
                KeyPurposeId.id_kp_serverAuth,
                KeyPurposeId.id_kp_clientAuth)
            .addExtension(Extension.subjectAlternativeName, false, hosts),
        privateKey,
        keys);
  }

  /** The certificate lacks the server purpose, so no TLS client accepts it from a server. */
  Credential issueUser(String name) throws IOException {
    return issueUser(name, generateKeys());
  }

  Credential issueUser(String name, KeyPair keys) throws IOException {
    return signCertificate(
        createLeafBuilder(
            "OU=user,CN=" + name, keys, CERTIFICATE_VALIDITY, KeyPurposeId.id_kp_clientAuth),
        privateKey,
        keys);
  }

  private static GeneralName parseHost(String host) {
    if (IPAddress.isValid(host)) {
      return new GeneralName(GeneralName.iPAddress, host);
    }
    if (!host.matches("(\\*\\.)?[A-Za-z0-9.-]{1,253}")) {
      throw new IllegalArgumentException(
          "host '" + host + "' is not a DNS name or an IP address without a port");
    }
    return new GeneralName(GeneralName.dNSName, host);
  }

  private X509v3CertificateBuilder createLeafBuilder(
      String subject, KeyPair keys, Duration validity, KeyPurposeId... purposes)
      throws IOException {
    return createBuilder(
            certificate.getSubject(), new X500Name("O=probekv," + subject), keys, validity)
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            new BcX509ExtensionUtils()
                .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()))
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
        .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, KeyPair keys, Duration validity) throws IOException {
    Instant now = Instant.now();
    SubjectPublicKeyInfo publicKey =
        SubjectPublicKeyInfo.getInstance(keys.getPublic().getEncoded());
    // Valid from a day ago, for machines whose clocks are behind.
    return new X509v3CertificateBuilder(
            issuer,
            new BigInteger(128, new SecureRandom()),
            Date.from(now.minus(Duration.ofDays(1))),
            Date.from(now.plus(validity)),
            subject,
            publicKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new BcX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
  }

  private static Credential signCertificate(
      X509v3CertificateBuilder builder, PrivateKey signingKey, KeyPair keys) throws IOException {
    try {
      return new Credential(
          formatPem(
              builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey))),
          formatPem(new JcaPKCS8Generator(keys.getPrivate(), null)));
    } catch (OperatorCreationException e) {
      throw new IllegalStateException(e);
    }
  }

  private static KeyPair generateKeys() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static String formatPem(Object value) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(value);
    }
    return text.toString();
  }

  private static <T> T parsePem(String text, Class<T> type) throws IOException {
    try (PEMParser parser = new PEMParser(new StringReader(text))) {
      Object value = parser.readObject();
      if (!type.isInstance(value)) {
        throw new IOException(
            "the authority needs a PEM certificate in ca.crt and a PKCS #8 key in ca.key");
      }
      return type.cast(value);
    }
  }
}
