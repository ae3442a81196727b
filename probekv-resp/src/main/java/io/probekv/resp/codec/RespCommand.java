package io.probekv.resp.codec;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One parsed command.
 *
 * @param name in upper case
 * @param arguments without the name
 * @param violation the limit that the command exceeded, in which case arguments are missing; or
 *     null
 * @param sizeBytes an estimate of the heap that it retains
 */
public record RespCommand(
    String name, List<byte[]> arguments, @Nullable String violation, int sizeBytes) {}
