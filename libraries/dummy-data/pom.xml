<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.ruvale</groupId>
    <artifactId>ruvale</artifactId>
    <version>0.3.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>ruvale-dummy-data</artifactId>
  <description>Runs a query on generated records</description>
  <dependencies>
    <dependency>
      <groupId>org.ruvale</groupId>
      <artifactId>ruvale-estimation</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.ruvale</groupId>
      <artifactId>ruvale-synthetic</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
