<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.ruvale</groupId>
    <artifactId>ruvale</artifactId>
    <version>0.3.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>ruvale-accounting</artifactId>
  <description>The conversions between rho and epsilon, for the ledger and the planner</description>
</project>
