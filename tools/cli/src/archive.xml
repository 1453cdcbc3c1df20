<?xml version="1.0" encoding="UTF-8"?>
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>archive</id>
  <formats><format>tar.gz</format></formats>
  <fileSets>
    <fileSet>
      <directory>src/dist</directory>
      <outputDirectory/>
      <fileMode>0755</fileMode>
    </fileSet>
    <fileSet>
      <directory>../..</directory>
      <outputDirectory/>
      <includes>
        <include>LICENSE</include>
        <include>*.md</include>
        <include>docs/**</include>
        <include>deploy/**</include>
      </includes>
    </fileSet>
    <!-- The other clients, if scripts/pack-client has made them. -->
    <fileSet>
      <directory>../../target/clients</directory>
      <outputDirectory>client</outputDirectory>
    </fileSet>
  </fileSets>
  <dependencySets>
    <dependencySet>
      <outputDirectory>lib</outputDirectory>
    </dependencySet>
    <!-- All that a program needs to use the Java client. -->
    <dependencySet>
      <outputDirectory>client</outputDirectory>
      <includes>
        <include>dev.abreast:abreast-client</include>
        <include>dev.abreast:abreast-protocol</include>
        <include>dev.abreast:abreast-model</include>
        <include>tools.jackson.core:jackson-core</include>
        <include>org.jspecify:jspecify</include>
      </includes>
    </dependencySet>
  </dependencySets>
</assembly>
