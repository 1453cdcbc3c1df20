<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.abreast</groupId>
    <artifactId>abreast</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>abreast-view</artifactId>
  <description>Query plans, and the operators that keep their results up to date.</description>
  <dependencies>
    <dependency>
      <groupId>dev.abreast</groupId>
      <artifactId>abreast-graph</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.abreast</groupId>
      <artifactId>abreast-cypher</artifactId>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil-core</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.abreast</groupId>
      <artifactId>abreast-oracle</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
