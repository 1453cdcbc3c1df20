<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.abreast</groupId>
    <artifactId>abreast</artifactId>
    <version>0.12.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>abreast-model</artifactId>
  <description>Values, commits, results and error codes: the words that every other module shares.</description>
  <properties>
    <maven.compiler.release>${client.release}</maven.compiler.release>
  </properties>
</project>
