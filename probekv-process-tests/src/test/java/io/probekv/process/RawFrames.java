package io.probekv.process;

import io.probekv.protocol.wire.WireWriter;
import java.io.IOException;
import java.net.Socket;
import java.util.function.Consumer;

/** Writes frames of the binary protocol without a client. */
final class RawFrames {
  private RawFrames() {}

  static void sendFrame(Socket socket, Consumer<WireWriter> writeContent) throws IOException {
    WireWriter frame = new WireWriter(64);
    frame.writeFixedInt(0);
    writeContent.accept(frame);
    frame.setFixedInt(0, frame.size() - Integer.BYTES);
    socket.getOutputStream().write(frame.toByteArray());
  }
}
