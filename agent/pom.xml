<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.effectcert</groupId>
    <artifactId>effectcert</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>effectcert-agent</artifactId>
  <description>Process supervision, link proxy, race barrier and fault execution.</description>

  <dependencies>
    <dependency>
      <groupId>dev.effectcert</groupId>
      <artifactId>effectcert-witness</artifactId>
    </dependency>
    <dependency>
      <groupId>commons-io</groupId>
      <artifactId>commons-io</artifactId>
    </dependency>
  </dependencies>
</project>
