<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.epochlog</groupId>
    <artifactId>epochlog-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>

  <artifactId>epochlog-cli</artifactId>
  <description>The epochlog command and the local cluster launcher.</description>

  <dependencies>
    <dependency>
      <groupId>io.epochlog</groupId>
      <artifactId>epochlog-coordinator</artifactId>
    </dependency>
    <dependency>
      <groupId>io.epochlog</groupId>
      <artifactId>epochlog-blob-server</artifactId>
    </dependency>
    <dependency>
      <groupId>io.epochlog</groupId>
      <artifactId>epochlog-worker</artifactId>
    </dependency>
    <dependency>
      <groupId>io.epochlog</groupId>
      <artifactId>epochlog-generator</artifactId>
    </dependency>
    <dependency>
      <groupId>io.epochlog</groupId>
      <artifactId>epochlog-digest</artifactId>
    </dependency>
    <dependency>
      <groupId>io.epochlog</groupId>
      <artifactId>epochlog-file</artifactId>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>io.epochlog</groupId>
      <artifactId>epochlog-postgres</artifactId>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>io.epochlog</groupId>
      <artifactId>epochlog-sqlite</artifactId>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.snakeyaml</groupId>
      <artifactId>snakeyaml-engine</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
      <scope>compile</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- bin/epochlog reads the runtime class path from target/classpath. -->
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>build-classpath</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <outputFile>${project.build.directory}/classpath</outputFile>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
