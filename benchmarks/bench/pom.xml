<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.effectcert</groupId>
    <artifactId>effectcert</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>effectcert-bench</artifactId>
  <description>Load generators and result checks of the bench command.</description>

  <dependencies>
    <dependency>
      <groupId>dev.effectcert</groupId>
      <artifactId>effectcert-agent</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.effectcert</groupId>
      <artifactId>effectcert-verdict</artifactId>
    </dependency>
  </dependencies>
</project>
