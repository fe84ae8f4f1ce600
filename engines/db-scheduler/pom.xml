<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.effectcert</groupId>
    <artifactId>effectcert-adapter-parent</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>effectcert-db-scheduler</artifactId>
  <description>The adapter for db-scheduler.</description>

  <dependencies>
    <dependency>
      <groupId>com.github.kagkarlsson</groupId>
      <artifactId>db-scheduler</artifactId>
      <version>16.7.1</version>
    </dependency>
  </dependencies>
</project>
