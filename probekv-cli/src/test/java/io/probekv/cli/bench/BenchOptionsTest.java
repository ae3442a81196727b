package io.probekv.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BenchOptionsTest {
  @ParameterizedTest
  @CsvSource({
    "--workload paymentz,--workload",
    "--workload payments-locking --rate 0,--rate 0.0 is outside 1 to",
    "--rate fast,--rate 'fast'",
    "--seconds 0,--seconds 0 is outside",
    "--wallets 4,--wallets 4 is outside 5 to",
    "--skew NaN,--skew NaN",
    "--workload thrash --shares group_transfer=0,--shares needs a positive weight",
    "--cycle-length 1-4,--cycle-length 1 is outside",
    "--machines 2,--machines needs --connect",
    "--fault 3:kill:1,--fault needs --rate",
    "--rate 10 --fault 3:kill:4,--fault server 4 is outside",
    "--stop-on-miss,--stop-on-miss needs --rate",
    "--server-launcher other --dir data,--server-launcher excludes --dir",
    "--workload payments-production --target resp,needs --target probekv",
    "--target postgres,--postgres-url",
    "--target postgres --workload cycles,'does not run payments-one-shot, cycles'"
  })
  void rejectsInvalidOptionsBeforeStartingServers(String arguments, String expectedMessage) {
    StringWriter errors = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setErr(new PrintWriter(errors))
            .execute(("bench " + arguments).split(" "));
    assertThat(errors.toString()).contains(expectedMessage).doesNotContain("Starting");
    assertThat(exitCode).isEqualTo(2);
  }
}
