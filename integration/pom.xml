<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.ruvale</groupId>
    <artifactId>ruvale</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>ruvale-integration</artifactId>
  <description>Architecture tests and tests on clusters of real processes</description>
  <dependencies>
    <dependency>
      <groupId>org.ruvale</groupId>
      <artifactId>ruvale-tools</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.grpc</groupId>
      <artifactId>grpc-inprocess</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.seleniumhq.selenium</groupId>
      <artifactId>selenium-chrome-driver</artifactId>
      <version>4.53.0</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.networknt</groupId>
      <artifactId>json-schema-validator</artifactId>
      <version>3.0.9</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- The longest class starts first and short ones last; see journal/decisions/test-duration.md. -->
          <runOrder>reversealphabetical</runOrder>
          <properties>
            <!-- Without this parameter, runOrder also sorts the methods of each class. -->
            <configurationParameters>junit.jupiter.testmethod.order.default=</configurationParameters>
          </properties>
          <forkedProcessTimeoutInSeconds>4800</forkedProcessTimeoutInSeconds>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
