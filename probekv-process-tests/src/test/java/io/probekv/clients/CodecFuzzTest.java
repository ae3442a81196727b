package io.probekv.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.Handshake;
import io.probekv.protocol.wire.MalformedMessageException;
import io.probekv.protocol.wire.Variants;
import io.probekv.protocol.wire.WireReader;
import io.probekv.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Fuzzes the codecs that read from sockets. {@link #fuzzerTestOneInput} is also a Jazzer target.
 */
public class CodecFuzzTest {
  private static final List<Codec<?>> CODECS =
      List.of(Request.CODEC, Reply.CODEC, Handshake.CODEC, Codec.of(PeerMessage.class));

  @Test
  void randomInputIsRejectedOrSurvivesARoundTrip() {
    Set<Class<?>> decodedTypes = new HashSet<>();
    Random random = new Random(1);
    for (int i = 0; i < 30_000; i++) {
      byte[] input = new byte[1 + random.nextInt(200)];
      // Small values are valid lengths, tags and booleans, so decoding reaches nested components.
      for (int offset = 0; offset < input.length; offset++) {
        input[offset] = (byte) random.nextInt(offset == 0 || random.nextInt(12) == 0 ? 256 : 3);
      }
      for (byte[] bytes : List.of(input, wrapInEnvelope(Arrays.copyOf(input, 1 + i % 8)))) {
        CODECS.forEach(codec -> decodedTypes.add(checkRoundTrip(codec, bytes)));
      }
    }
    assertThat(decodedTypes)
        .contains(Variants.listVariants(TxnRequest.class).toArray(Class<?>[]::new))
        .contains(MalformedMessageException.class);
  }

  @Test
  void handshakeOfAnotherVersionNamesBothVersions() {
    WireWriter output = new WireWriter(16);
    output.writeFixedInt(Handshake.MAGIC);
    output.writeVarInt(99);
    assertThatThrownBy(() -> Handshake.read(new WireReader(output.toByteArray())))
        .hasMessage(
            "protocol version 99 is not supported; expected 2 from a client or 6 from a server");
  }

  public static void fuzzerTestOneInput(byte[] input) {
    CODECS.forEach(codec -> checkRoundTrip(codec, input));
  }

  /** An added variant decodes only from an envelope of its version, which it must fill. */
  private static byte[] wrapInEnvelope(byte[] body) {
    WireWriter output = new WireWriter(16);
    output.writeByte(0xFF);
    output.writeByte(0);
    output.writeVarInt(ClusterVersions.getNewestSupported() + 1);
    output.writeBytes(body);
    output.writeVarInt(0);
    return output.toByteArray();
  }

  private static <T> Class<?> checkRoundTrip(Codec<T> codec, byte[] input) {
    T message;
    try {
      message = codec.read(new WireReader(input));
    } catch (MalformedMessageException e) {
      return e.getClass();
    }
    byte[] encoded = codec.encode(message);
    assertThat(codec.encode(codec.decode(encoded))).isEqualTo(encoded);
    return message.getClass();
  }
}
