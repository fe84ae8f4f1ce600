<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.effectcert</groupId>
    <artifactId>effectcert</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>effectcert-adapter-parent</artifactId>
  <packaging>pom</packaging>
  <description>How the adapters of real engines are built.</description>

  <dependencies>
    <dependency>
      <groupId>dev.effectcert</groupId>
      <artifactId>effectcert-adapter-support</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>

  <build>
    <finalName>adapter</finalName>
    <resources>
      <resource>
        <directory>../adapter-support/src/main/runtime</directory>
        <targetPath>${project.build.directory}/runtime</targetPath>
      </resource>
    </resources>
    <plugins>
      <!-- A class archive needs a class path in a fixed order, which a wildcard does not have. -->
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <archive>
            <manifest>
              <addClasspath>true</addClasspath>
              <classpathPrefix>lib/</classpathPrefix>
            </manifest>
          </archive>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
