<?xml version="1.0" encoding="UTF-8"?>
<!-- What the laboratory's archive holds. It runs by itself, on any platform. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>lab</id>
  <formats>
    <format>tar.gz</format>
  </formats>
  <dependencySets>
    <dependencySet>
      <outputDirectory>lib</outputDirectory>
      <outputFileNameMapping>${artifact.groupId}.${artifact.artifactId}-${artifact.version}${dashClassifier?}.jar</outputFileNameMapping>
    </dependencySet>
  </dependencySets>
  <files>
    <file>
      <source>${project.basedir}/../../bin/fedcat</source>
      <outputDirectory>bin</outputDirectory>
      <fileMode>0755</fileMode>
    </file>
    <file>
      <source>${project.basedir}/../../local/src/main/resources/io/fedcat/local/node-jvm.options</source>
      <outputDirectory>lib</outputDirectory>
    </file>
  </files>
  <fileSets>
    <fileSet>
      <directory>${project.basedir}/../..</directory>
      <outputDirectory>.</outputDirectory>
      <includes>
        <include>LICENSE</include>
        <include>workloads/**</include>
      </includes>
    </fileSet>
  </fileSets>
</assembly>
