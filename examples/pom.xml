<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>example</groupId>
  <artifactId>probekv-examples</artifactId>
  <version>1.0</version>
  <packaging>pom</packaging>
  <description>A project outside the probekv build that uses the client artifact</description>

  <modules>
    <module>java</module>
    <module>ycsb</module>
  </modules>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.probekv</groupId>
      <artifactId>probekv-client</artifactId>
      <version>1.3.0</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.16.0</version>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.8.1</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- Builds the client from this checkout, for use without "mvn install". -->
    <profile>
      <id>checkout</id>
      <modules>
        <module>../probekv-protocol</module>
        <module>../probekv-transport</module>
        <module>../probekv-client</module>
      </modules>
    </profile>
    <!-- Separate, because it downloads a broker. -->
    <profile>
      <id>kafka</id>
      <modules>
        <module>kafka</module>
      </modules>
    </profile>
  </profiles>
</project>
