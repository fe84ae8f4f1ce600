<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.effectcert</groupId>
    <artifactId>effectcert-adapter-parent</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>effectcert-temporal</artifactId>
  <description>The adapter for Temporal.</description>

  <dependencies>
    <dependency>
      <groupId>io.temporal</groupId>
      <artifactId>temporal-sdk</artifactId>
      <version>1.31.0</version>
    </dependency>
  </dependencies>
</project>
