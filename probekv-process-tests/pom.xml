<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.probekv</groupId>
    <artifactId>probekv-parent</artifactId>
    <version>1.3.0</version>
  </parent>
  <artifactId>probekv-process-tests</artifactId>
  <description>Tests with real processes, sockets and time, and static checks of all modules</description>

  <dependencies>
    <dependency>
      <groupId>io.probekv</groupId>
      <artifactId>probekv-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.awaitility</groupId>
      <artifactId>awaitility</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>redis.clients</groupId>
      <artifactId>jedis</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <environmentVariables>
            <!-- Test servers run too briefly to repay the optimizing compiler's CPU time. -->
            <PROBEKV_JAVA_OPTS>-XX:TieredStopAtLevel=1</PROBEKV_JAVA_OPTS>
          </environmentVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
