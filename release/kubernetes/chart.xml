<?xml version="1.0" encoding="UTF-8"?>
<!-- A packaged chart is its directory, under the chart's name, in a compressed tar. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>chart</id>
  <formats>
    <format>tgz</format>
  </formats>
  <baseDirectory>fedcat</baseDirectory>
  <fileSets>
    <fileSet>
      <directory>${project.basedir}/chart</directory>
      <outputDirectory>.</outputDirectory>
    </fileSet>
  </fileSets>
</assembly>
