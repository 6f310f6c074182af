<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.fedcat</groupId>
    <artifactId>fedcat</artifactId>
    <version>0.1.0-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>fedcat-engines-iceberg-rest</artifactId>
  <description>A read-only Iceberg REST catalog that gives any Iceberg engine a fresh cut as an ordinary snapshot.</description>

  <dependencies>
    <dependency>
      <groupId>io.fedcat</groupId>
      <artifactId>fedcat-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.fedcat</groupId>
      <artifactId>fedcat-engines-splits</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.fedcat</groupId>
      <artifactId>fedcat-stores-iceberg</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.fedcat</groupId>
      <artifactId>fedcat-stores-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.fedcat</groupId>
      <artifactId>fedcat-stores-parquet</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.fedcat</groupId>
      <artifactId>fedcat-stores-api</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.fedcat</groupId>
      <artifactId>fedcat-data</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- Named again, because the store leaves out the HTTP library that Iceberg's REST classes need. -->
    <dependency>
      <groupId>org.apache.iceberg</groupId>
      <artifactId>iceberg-core</artifactId>
      <version>${iceberg.version}</version>
    </dependency>
    <dependency>
      <groupId>com.github.ben-manes.caffeine</groupId>
      <artifactId>caffeine</artifactId>
      <version>${caffeine.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.avro</groupId>
      <artifactId>avro</artifactId>
    </dependency>
    <!-- The classes of a Parquet footer, without Hadoop. -->
    <dependency>
      <groupId>org.apache.parquet</groupId>
      <artifactId>parquet-format-structures</artifactId>
      <version>1.17.1</version>
      <exclusions>
        <exclusion>
          <groupId>javax.annotation</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>io.fedcat</groupId>
      <artifactId>fedcat-stores-contract</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
