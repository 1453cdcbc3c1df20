<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.abreast</groupId>
    <artifactId>abreast</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>abreast-cypher</artifactId>
  <description>The Cypher parser, its checks, and the meaning of operators and functions.</description>
  <dependencies>
    <dependency>
      <groupId>dev.abreast</groupId>
      <artifactId>abreast-model</artifactId>
    </dependency>
  </dependencies>
</project>
