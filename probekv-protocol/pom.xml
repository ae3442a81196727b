<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.probekv</groupId>
    <artifactId>probekv-parent</artifactId>
    <version>1.3.0</version>
  </parent>
  <artifactId>probekv-protocol</artifactId>
  <description>Identifiers, messages, codecs, error codes and the cluster map</description>
  <properties>
    <surefire.useModulePath>false</surefire.useModulePath>
  </properties>
</project>
