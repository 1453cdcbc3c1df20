<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.abreast</groupId>
    <artifactId>abreast</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>abreast-faults</artifactId>
  <description>Faults on real processes, and checkers for what clients recorded.</description>
  <dependencies>
    <dependency>
      <groupId>dev.abreast</groupId>
      <artifactId>abreast-client</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.abreast</groupId>
      <artifactId>abreast-oracle</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>
</project>
