<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.epochlog</groupId>
    <artifactId>epochlog-parent</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>epochlog-kafka</artifactId>
  <description>A source that reads JSON, Avro and Protobuf records from Kafka.</description>

  <properties>
    <!-- These tests delay the system tests, so they use one JVM for every 16 cores. -->
    <forkCount>0.0625C</forkCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.epochlog</groupId>
      <artifactId>epochlog-formats</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka-clients</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.avro</groupId>
      <artifactId>avro</artifactId>
    </dependency>
    <dependency>
      <groupId>io.epochlog</groupId>
      <artifactId>epochlog-test-support</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka_2.13</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <environmentVariables>
            <KAFKA_TEST_JAAS>org.apache.kafka.common.security.plain.PlainLoginModule required username="loader" password="hunter2secret";</KAFKA_TEST_JAAS>
          </environmentVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
