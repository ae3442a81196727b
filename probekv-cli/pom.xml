<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.probekv</groupId>
    <artifactId>probekv-parent</artifactId>
    <version>1.3.0</version>
  </parent>
  <artifactId>probekv-cli</artifactId>
  <description>Commands, the local cluster launcher and the distribution</description>

  <dependencies>
    <dependency>
      <groupId>io.probekv</groupId>
      <artifactId>probekv-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.probekv</groupId>
      <artifactId>probekv-server</artifactId>
    </dependency>
    <dependency>
      <groupId>io.probekv</groupId>
      <artifactId>probekv-bench</artifactId>
    </dependency>
    <dependency>
      <groupId>io.probekv</groupId>
      <artifactId>probekv-backup</artifactId>
    </dependency>
  </dependencies>

  <build>
    <finalName>probekv-${project.version}</finalName>
    <plugins>
      <!-- bin/probekv takes its class path from these copies. -->
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.11.0</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
            </configuration>
          </execution>
          <!-- bin/probekv loads these, so that the temporary directory may be mounted noexec. -->
          <execution>
            <id>unpack-native-libraries</id>
            <phase>package</phase>
            <goals>
              <goal>unpack-dependencies</goal>
            </goals>
            <configuration>
              <includeArtifactIds>rocksdbjni,netty-transport-native-epoll,netty-tcnative-boringssl-static,zstd-jni</includeArtifactIds>
              <includes>librocksdbjni-linux64*.so,librocksdbjni-linux-aarch64*.so,META-INF/native/*.so,linux/amd64/*.so,linux/aarch64/*.so</includes>
              <outputDirectory>${project.build.directory}/native</outputDirectory>
              <fileMappers>
                <fileMapper implementation="org.codehaus.plexus.components.io.filemappers.RegExpFileMapper">
                  <pattern>^linux/amd64/.*</pattern>
                  <replacement>libzstd-jni-x86_64.so</replacement>
                </fileMapper>
                <fileMapper implementation="org.codehaus.plexus.components.io.filemappers.RegExpFileMapper">
                  <pattern>^linux/aarch64/.*</pattern>
                  <replacement>libzstd-jni-aarch64.so</replacement>
                </fileMapper>
                <fileMapper implementation="org.codehaus.plexus.components.io.filemappers.FlattenFileMapper"/>
              </fileMappers>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-assembly-plugin</artifactId>
        <version>3.8.0</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>single</goal>
            </goals>
            <configuration>
              <appendAssemblyId>false</appendAssemblyId>
              <tarLongFileMode>posix</tarLongFileMode>
              <descriptors>
                <descriptor>src/assembly/distribution.xml</descriptor>
              </descriptors>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
