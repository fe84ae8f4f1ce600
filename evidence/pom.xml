<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.effectcert</groupId>
    <artifactId>effectcert</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>effectcert-evidence</artifactId>
  <description>Record format, streams and bundle.</description>

  <dependencies>
    <dependency>
      <groupId>dev.effectcert</groupId>
      <artifactId>effectcert-plan</artifactId>
    </dependency>
  </dependencies>
</project>
