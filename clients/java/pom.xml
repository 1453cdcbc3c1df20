<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.abreast</groupId>
    <artifactId>abreast</artifactId>
    <version>0.12.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>abreast-client</artifactId>
  <description>The Java client.</description>
  <properties>
    <maven.compiler.release>${client.release}</maven.compiler.release>
  </properties>
  <dependencies>
    <dependency>
      <groupId>dev.abreast</groupId>
      <artifactId>abreast-protocol</artifactId>
    </dependency>
  </dependencies>
</project>
