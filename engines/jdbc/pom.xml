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

  <artifactId>fedcat-engines-jdbc</artifactId>
  <description>The JDBC driver for the SQL server, as target/fedcat-jdbc.jar.</description>

  <dependencies>
    <dependency>
      <groupId>org.apache.arrow</groupId>
      <artifactId>flight-sql-jdbc-driver</artifactId>
      <version>18.3.0</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <version>3.6.2</version>
        <executions>
          <execution>
            <goals>
              <goal>shade</goal>
            </goals>
            <configuration>
              <outputFile>${project.build.directory}/fedcat-jdbc.jar</outputFile>
              <createDependencyReducedPom>false</createDependencyReducedPom>
              <artifactSet>
                <includes>
                  <include>org.apache.arrow:flight-sql-jdbc-driver</include>
                </includes>
              </artifactSet>
              <filters>
                <filter>
                  <artifact>org.apache.arrow:flight-sql-jdbc-driver</artifact>
                  <excludes>
                    <exclude>META-INF/MANIFEST.MF</exclude>
                    <exclude>META-INF/services/java.sql.Driver</exclude>
                    <exclude>META-INF/maven/**</exclude>
                    <exclude>META-INF/versions/**</exclude>
                    <!-- Native code cannot be renamed, and the JDK's TLS does without. -->
                    <exclude>META-INF/native/**</exclude>
                    <exclude>**/netty/internal/tcnative/**</exclude>
                    <!-- Nothing uses these. -->
                    <exclude>**/*.proto</exclude>
                    <exclude>**/com/google/api/**</exclude>
                    <exclude>**/com/google/apps/**</exclude>
                    <exclude>**/com/google/cloud/**</exclude>
                    <exclude>**/bouncycastle/pqc/**</exclude>
                    <exclude>**/bouncycastle/oer/**</exclude>
                    <exclude>**/commons/codec/language/**</exclude>
                  </excludes>
                </filter>
              </filters>
              <!-- An application may have another version of Arrow's driver. -->
              <relocations>
                <relocation>
                  <pattern>org.apache.arrow.driver.jdbc</pattern>
                  <shadedPattern>shaded.fedcat.jdbc</shadedPattern>
                </relocation>
              </relocations>
              <transformers>
                <transformer implementation="org.apache.maven.plugins.shade.resource.ServicesResourceTransformer"/>
              </transformers>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- bin/fedcat does not need the jar. -->
    <profile>
      <id>launcher</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-shade-plugin</artifactId>
            <configuration>
              <skip>true</skip>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
