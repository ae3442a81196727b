package io.probekv.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Base64;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Like an application's, this module's class path lacks Bouncy Castle. */
final class ClientTlsTest {
  private static final String PASSWORD = "password";
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"EC", "Ed25519", "RSASSA-PSS"})
  void loadsAKeyOfAnyTypeOfTheJdk(String algorithm) throws Exception {
    Path storeFile = directory.resolve("keys.p12");
    Process keytool =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-keyalg",
                algorithm,
                "-alias",
                "user",
                "-dname",
                "CN=user",
                "-storepass",
                PASSWORD,
                "-keystore",
                storeFile.toString())
            .start();
    assertThat(keytool.waitFor()).isZero();
    KeyStore store = KeyStore.getInstance(storeFile.toFile(), PASSWORD.toCharArray());
    writePem("ca.crt", "CERTIFICATE", store.getCertificate("user").getEncoded());
    writePem("tls.crt", "CERTIFICATE", store.getCertificate("user").getEncoded());
    writePem("tls.key", "PRIVATE KEY", store.getKey("user", PASSWORD.toCharArray()).getEncoded());

    assertThat(ClientTls.loadContext(directory).isClient()).isTrue();
  }

  private void writePem(String fileName, String label, byte[] content) throws IOException {
    Files.writeString(
        directory.resolve(fileName),
        "-----BEGIN %s-----\n%s\n-----END %1$s-----\n"
            .formatted(label, Base64.getMimeEncoder().encodeToString(content)));
  }
}
