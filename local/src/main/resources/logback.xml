<?xml version="1.0" encoding="UTF-8"?>
<!-- How every fedcat process logs. Standard output is kept for results, so all of this goes to standard error. -->
<configuration>
  <include resource="io/fedcat/local/log-as-${FEDCAT_LOG_FORMAT:-text}.xml"/>

  <!-- FEDCAT_LOG is the user's choice. fedcat.log is the default of a process that runs for long. -->
  <logger name="io.fedcat" level="${FEDCAT_LOG:-${fedcat.log:-WARN}}"/>
  <!-- JRaft warns of every message that a dead peer misses. The server logs what changes. -->
  <logger name="com.alipay.sofa.jraft" level="${FEDCAT_RAFT_LOG:-ERROR}"/>
  <!-- So do Kafka's clients and the connection pool, while a store is down. A call that gives up says why. -->
  <logger name="org.apache.kafka" level="${FEDCAT_STORES_LOG:-ERROR}"/>
  <logger name="com.zaxxer.hikari" level="${FEDCAT_STORES_LOG:-ERROR}"/>
  <!-- It would warn, in every command, that Hadoop is not there. -->
  <logger name="org.apache.iceberg.aws.s3.S3FileIO" level="${FEDCAT_STORES_LOG:-ERROR}"/>
  <!-- Netty would warn, in every command, on a machine that has only loopback. -->
  <logger name="io.netty.util.internal.MacAddressUtil" level="ERROR"/>

  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
