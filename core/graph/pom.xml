<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.abreast</groupId>
    <artifactId>abreast</artifactId>
    <version>0.2.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>abreast-graph</artifactId>
  <description>The multi-version, off-heap graph, and the rules by which commits change it.</description>
  <dependencies>
    <dependency>
      <groupId>dev.abreast</groupId>
      <artifactId>abreast-model</artifactId>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil-core</artifactId>
    </dependency>
    <dependency>
      <groupId>com.dynatrace.hash4j</groupId>
      <artifactId>hash4j</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.abreast</groupId>
      <artifactId>abreast-oracle</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
