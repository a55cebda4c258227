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

  <artifactId>epochlog-postgres</artifactId>
  <description>The PostgreSQL sink.</description>

  <properties>
    <!-- These tests delay the system tests, so they use one JVM for every 16 cores. -->
    <forkCount>0.0625C</forkCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.epochlog</groupId>
      <artifactId>epochlog-sql</artifactId>
    </dependency>
    <dependency>
      <groupId>org.postgresql</groupId>
      <artifactId>postgresql</artifactId>
    </dependency>
    <!-- The driver's classes carry these annotations, and javac warns if they are missing. -->
    <dependency>
      <groupId>org.checkerframework</groupId>
      <artifactId>checker-qual</artifactId>
      <version>3.55.1</version>
    </dependency>
    <dependency>
      <groupId>io.epochlog</groupId>
      <artifactId>epochlog-test-support</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
