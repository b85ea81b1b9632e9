<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.ruvale</groupId>
    <artifactId>ruvale</artifactId>
    <version>0.3.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>ruvale-disclosure</artifactId>
  <description>Measures, their sensitivities, noise and thresholds</description>
  <dependencies>
    <dependency>
      <groupId>org.ruvale</groupId>
      <artifactId>ruvale-accounting</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.ruvale</groupId>
      <artifactId>ruvale-plan</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
  </dependencies>
</project>
