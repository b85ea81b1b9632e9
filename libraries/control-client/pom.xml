<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.ruvale</groupId>
    <artifactId>ruvale</artifactId>
    <version>0.3.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>ruvale-control-client</artifactId>
  <description>The client of control, and the rules that it shares with control</description>
  <dependencies>
    <dependency>
      <groupId>org.ruvale</groupId>
      <artifactId>ruvale-accounting</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.ruvale</groupId>
      <artifactId>ruvale-node</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.grpc</groupId>
      <artifactId>grpc-inprocess</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
