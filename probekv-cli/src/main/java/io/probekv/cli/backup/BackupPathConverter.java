package io.probekv.cli.backup;

import io.probekv.backup.S3Location;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Accepts a local path or an {@code s3://} location, and no other URL. */
final class BackupPathConverter implements ITypeConverter<String> {
  @Override
  public String convert(String text) {
    try {
      S3Location location = S3Location.parsePath(text);
      return location == null ? text : location.toString();
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(
          e.getMessage() + "; write './" + text + "' for a local path");
    }
  }
}
