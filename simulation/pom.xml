<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.abreast</groupId>
    <artifactId>abreast</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>abreast-simulation</artifactId>
  <description>A seeded, deterministic simulation of a whole cluster and its clients.</description>
  <dependencies>
    <dependency>
      <groupId>dev.abreast</groupId>
      <artifactId>abreast-live</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.abreast</groupId>
      <artifactId>abreast-replication</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.abreast</groupId>
      <artifactId>abreast-client</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.abreast</groupId>
      <artifactId>abreast-oracle</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
