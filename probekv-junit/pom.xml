<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.probekv</groupId>
    <artifactId>probekv-parent</artifactId>
    <version>1.3.0</version>
  </parent>
  <artifactId>probekv-junit</artifactId>
  <description>A JUnit extension that gives each of an application's tests an empty store</description>

  <dependencies>
    <dependency>
      <groupId>io.probekv</groupId>
      <artifactId>probekv-cli</artifactId>
      <exclusions>
        <exclusion>
          <groupId>io.probekv</groupId>
          <artifactId>probekv-bench</artifactId>
        </exclusion>
        <exclusion>
          <groupId>io.probekv</groupId>
          <artifactId>probekv-backup</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <!-- The application selects the version. A transitive one could differ from its engine's. -->
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter-api</artifactId>
      <scope>provided</scope>
    </dependency>
  </dependencies>
</project>
