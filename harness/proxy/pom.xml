<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.effectcert</groupId>
    <artifactId>effectcert</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>effectcert-proxy</artifactId>
  <description>Links between hosts and services: framing, holds and tunnels.</description>

  <properties>
    <excludedGroups>adapters</excludedGroups>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.effectcert</groupId>
      <artifactId>effectcert-evidence</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.effectcert</groupId>
      <artifactId>effectcert-transport</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-transport-classes-epoll</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.effectcert</groupId>
      <artifactId>effectcert-evidence</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- Other modules use this one's test fixtures, and Maven resolves them even when it skips the tests. -->
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
            <configuration>
              <skip>false</skip>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
