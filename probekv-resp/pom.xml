<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.probekv</groupId>
    <artifactId>probekv-parent</artifactId>
    <version>1.3.0</version>
  </parent>
  <artifactId>probekv-resp</artifactId>
  <description>The Redis wire protocol without I/O: parsing, scheduling, autocommit and tokens</description>

  <dependencies>
    <dependency>
      <groupId>io.probekv</groupId>
      <artifactId>probekv-core</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-buffer</artifactId>
    </dependency>
  </dependencies>
</project>
